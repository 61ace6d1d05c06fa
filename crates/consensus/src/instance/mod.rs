//! One epoch's consensus state machine.
//!
//! The `handle_*` methods only verify and record. [`Consensus::poll`] then certifies, votes and
//! complains, so a node that has fallen behind signs for only a few of the blocks in its queue.

mod committing;
mod leadership;
mod proposing;
mod shared_cores;
mod timing_out;
mod voting;

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use handoff_signer::{Membership, SafetyRules, Voter};
use handoff_types::{
    Block, Certificate, ChainHead, ChainId, Epoch, Hash, Height, Round, Term, Time, ValidatorIndex,
    VoteKind,
};

pub use committing::MissingBlock;
pub use leadership::Acceptance;
pub use proposing::ProposalSlot;

use crate::aggregator::Aggregator;
use crate::certificates::CertificateStore;
use crate::pacemaker::Pacemaker;
use crate::routing::AggregatorSelector;
use crate::signatures::{Contribution, InvalidSigners};
use crate::timeouts::TimeoutCollector;
use crate::tree::BlockTree;
use crate::{
    Certificates, ConsensusError, ConsensusMessage, PartialAggregate, Schedule, Timing, Vote,
};

/// Voters refuse a block whose timestamp is further ahead of their clock.
pub const MAX_CLOCK_DRIFT_MS: u64 = 2000;

/// Returns the round-trip time to a validator: zero to this node, and `None` without a connection.
pub type RoundTrips<'a> = &'a dyn Fn(ValidatorIndex) -> Option<Duration>;

#[derive(Debug)]
pub enum Recipients {
    Validators(Vec<ValidatorIndex>),
    AllValidators,
    /// The nodes that get this epoch's proposals without being in its set.
    NonVoters,
}

/// What the caller must do, in order.
#[derive(Debug)]
pub enum Effect {
    /// Append the block to the journal, before the next safety record or commit.
    Append(Block),
    /// Call [`Consensus::approve_payload`] if a vote may vouch for the payload.
    VerifyPayload(Block),
    Send(Recipients, ConsensusMessage),
    /// A timeout certificate ended a term, so some proposed blocks may never commit.
    TermTimedOut,
}

pub struct EpochConfig {
    pub chain_id: ChainId,
    pub epoch: Epoch,
    pub schedule: Schedule,
    pub timing: Timing,
    /// The block that began the epoch, and the leader of its first term.
    pub start_block_hash: Hash,
    pub first_leader: ValidatorIndex,
    /// The last committed block. At the epoch's start, its hash is `start_block_hash`.
    pub head: ChainHead,
    /// The height of the epoch's last block, once its switch has committed.
    pub boundary: Option<Height>,
    pub membership: Option<Membership>,
}

pub struct Consensus {
    schedule: Schedule,
    voter: Option<Voter>,
    boundary: Option<Height>,
    store: CertificateStore,
    /// The certificates that were adopted since the last poll.
    new_certificates: Vec<Certificate>,
    tree: BlockTree,
    leadership: leadership::Leadership,
    pacemaker: Pacemaker,
    aggregator: Aggregator,
    selector: AggregatorSelector,
    vote_progress: shared_cores::VoteProgress,
    invalid_signers: InvalidSigners,
    timeouts: TimeoutCollector,
    /// When each candidate for the next term last showed that it is running.
    standby_at: BTreeMap<ValidatorIndex, Duration>,
    own_votes: voting::OwnVotes,
    own_complaint: timing_out::OwnComplaint,
    handover: proposing::Handover,
    /// While it is set, this node neither proposes nor votes, and so appends nothing.
    pub is_storage_backlogged: bool,
    effects: VecDeque<Effect>,
}

impl Consensus {
    /// `previous` is the instance of the epoch before, whose observations of the peers carry over.
    pub fn new(
        config: EpochConfig,
        safety: &SafetyRules,
        previous: Option<&Self>,
        now: Duration,
    ) -> Self {
        let EpochConfig { chain_id, epoch, schedule, timing, start_block_hash, head, .. } = config;
        let validators = schedule.get_validators().clone();
        let mut consensus = Self {
            voter: None,
            boundary: config.boundary,
            store: CertificateStore::new(chain_id, validators.clone(), epoch, start_block_hash),
            new_certificates: Vec::new(),
            tree: BlockTree::new(head),
            leadership: leadership::Leadership::new(&head, config.first_leader),
            pacemaker: Pacemaker::new(timing, head.timestamp_ms, now),
            aggregator: Aggregator::default(),
            selector: AggregatorSelector::new(2 * timing.idle_interval + timing.silence_margin / 2),
            vote_progress: shared_cores::VoteProgress::default(),
            invalid_signers: InvalidSigners::default(),
            timeouts: TimeoutCollector::default(),
            standby_at: BTreeMap::new(),
            own_votes: voting::OwnVotes::default(),
            own_complaint: timing_out::OwnComplaint::default(),
            handover: proposing::Handover::default(),
            is_storage_backlogged: false,
            effects: VecDeque::new(),
            schedule,
        };
        consensus.set_membership(config.membership);
        if let Some(previous) = previous {
            let previous_validators = &previous.store.validators;
            let find_next =
                |index| validators.find_identity(&previous_validators[index].keys.identity_key);
            consensus.invalid_signers = previous.invalid_signers.carry_over(find_next);
            consensus.vote_progress = previous.vote_progress.carry_over(find_next, now);
            consensus.selector = previous.selector.carry_over(find_next);
            consensus.pacemaker.last_timely_commit_at = Some(now);
            consensus.pacemaker.block_bytes = previous.pacemaker.block_bytes;
            consensus.pacemaker.quorum_round_trip = previous.pacemaker.quorum_round_trip;
            let previous_leader =
                previous.leadership.leader.map(|it| previous_validators[it].account);
            if previous_leader == Some(validators[config.first_leader].account) {
                consensus.pacemaker.leading_since = previous.pacemaker.leading_since;
            }
        }
        if let Some(lock) =
            safety.get_record().get_voting_record(epoch).and_then(|it| it.lock.as_ref())
        {
            consensus.store.adopt_certificate(lock);
            consensus.update_leadership(now);
        }
        consensus
    }

    /// `sender` is `None` for a peer outside the set, of which only certificates count.
    pub fn handle_message(
        &mut self,
        sender: Option<ValidatorIndex>,
        message: ConsensusMessage,
        now: Duration,
    ) -> Result<(), ConsensusError> {
        self.store.check_epoch(message.get_epoch())?;
        let sender = sender.filter(|index| !self.invalid_signers.contains(*index));
        match (message, sender) {
            (ConsensusMessage::Certificate(certificate), _) => {
                let result = self.handle_certificate(&certificate, now);
                result.inspect_err(|_| {
                    sender.into_iter().for_each(|it| self.distrust_validator(it))
                })?;
                if let Some(sender) = sender {
                    let signers = &certificate.quorum.votes.signers;
                    self.selector.record_delivery(&self.store.validators, sender, signers, now);
                }
            }
            (ConsensusMessage::Certificates(certificates), _) => {
                self.handle_certificates(&certificates, now)?;
                if sender.is_some() && sender == self.get_leader() {
                    self.record_heartbeat(now);
                }
            }
            (_, None) => {}
            (ConsensusMessage::Vote(vote), Some(sender)) => self.handle_vote(sender, &vote, now),
            (ConsensusMessage::PartialAggregate(partial), Some(sender)) => {
                self.handle_partial(sender, &partial, now)?;
            }
            (ConsensusMessage::Complaint { term, is_active: true, .. }, Some(sender)) => {
                self.timeouts.add_complaint(sender, term, now);
                self.selector.record_activity([sender], now);
                if self.is_own(self.leadership.leader) {
                    self.selector.record_bypass(&self.store.validators, sender, now);
                }
            }
            (ConsensusMessage::Complaint { .. }, Some(sender)) => {
                self.timeouts.remove_complaint(sender)
            }
            (ConsensusMessage::Timeout(timeout), Some(sender)) => {
                self.handle_certificates(&timeout.certificates, now)?;
                self.collect_timeout(sender, &timeout, now);
            }
            (ConsensusMessage::Abstention { term, .. }, Some(sender)) => {
                self.record_abstention(sender, term);
            }
            (ConsensusMessage::Standby { .. }, Some(sender)) => {
                _ = self.standby_at.insert(sender, now)
            }
        }
        Ok(())
    }

    /// Verifies only the certificates that are new to this node.
    pub fn handle_certificates(
        &mut self,
        certificates: &Certificates,
        now: Duration,
    ) -> Result<(), ConsensusError> {
        for certificate in certificates.commit.iter().chain([&certificates.highest]) {
            self.handle_certificate(certificate, now)?;
        }
        if let Some(timeout) = certificates.timeout.as_ref().filter(|it| it.term >= self.get_term())
            && timeout.get_lock_round() <= self.store.get_highest().get_round()
        {
            self.store.verify_timeout(timeout)?;
            self.store.adopt_timeout(timeout);
            self.update_leadership(now);
        }
        Ok(())
    }

    fn handle_certificate(
        &mut self,
        certificate: &Certificate,
        now: Duration,
    ) -> Result<(), ConsensusError> {
        self.store.check_epoch(certificate.get_target().epoch)?;
        if self.store.is_new(certificate.kind, certificate.get_round()) {
            self.store.verify_certificate(certificate)?;
            self.adopt_certificate(certificate, now);
        }
        Ok(())
    }

    /// `certificate` must be verified.
    fn adopt_certificate(&mut self, certificate: &Certificate, now: Duration) {
        if !self.store.adopt_certificate(certificate) {
            return;
        }
        self.new_certificates.push(certificate.clone());
        self.vote_progress.record_certificate(certificate.kind, now);
        self.update_leadership(now);
        if certificate.kind == VoteKind::Commit {
            let is_current = certificate.get_round().get_term() == self.leadership.term;
            if is_current {
                self.pacemaker.record_commit(now);
            }
            if is_current || self.pacemaker.timeout_count == 0 {
                self.pacemaker.last_timely_commit_at = Some(now);
            }
        }
        // The signers of a block from before a timeout may have failed with its leader.
        if certificate.kind == VoteKind::Commit && self.store.get_certificates().timeout.is_none()
            || certificate.get_round().get_term() == self.leadership.term
        {
            let signers = certificate.quorum.votes.signers.list(&self.store.validators);
            self.selector.record_activity(signers.unwrap_or_default(), now);
        }
    }

    fn handle_vote(&mut self, sender: ValidatorIndex, vote: &Vote, now: Duration) {
        let Vote { kind, target, signature } = *vote;
        self.selector.record_activity([sender], now);
        self.aggregator.record_voter(sender, now);
        if self.is_own(self.leadership.leader) && !self.is_own(Some(sender)) {
            self.selector.record_bypass(&self.store.validators, sender, now);
        }
        let is_needed = self.store.is_new(kind, target.round);
        self.vote_progress.record_vote(sender, is_needed, now);
        if is_needed {
            let contribution = Contribution::from_signer(&self.store.validators, sender, signature);
            self.aggregator.add_vote(
                (kind, target),
                contribution,
                self.is_known_target(&target),
                now,
            );
        }
    }

    fn handle_partial(
        &mut self,
        sender: ValidatorIndex,
        PartialAggregate { kind, target, votes }: &PartialAggregate,
        now: Duration,
    ) -> Result<(), ConsensusError> {
        let validators = &self.store.validators;
        let signers = votes.signers.list(validators)?;
        // A valid sum with one signer from each other group would displace their sums.
        let group = self.leadership.routing.find_group(sender);
        let is_within_group =
            group.is_some_and(|group| signers.iter().all(|index| group.members.contains(*index)));
        if !self.leadership.is_aggregator(sender) || signers.is_empty() || !is_within_group {
            return Ok(());
        }
        if self.leadership.leader == self.get_own_index() {
            self.selector.record_activity(signers.iter().copied(), now);
            self.selector.record_delivery(validators, sender, &votes.signers, now);
        }
        if self.store.is_new(*kind, target.round) {
            let stake = validators.sum_stake(signers.iter().copied());
            let partial = Contribution { sender, signers, stake, signature: votes.signature };
            self.aggregator.add_partial((*kind, *target), partial, self.is_known_target(target));
        }
        Ok(())
    }

    /// Certifies, votes and complains as far as the recorded messages allow.
    pub fn poll(&mut self, safety: &mut SafetyRules, get_round_trip: RoundTrips, now: Time) {
        if self.is_finished() {
            return;
        }
        self.vote_progress.record_poll(now.monotonic);
        self.release_votes(safety, now.monotonic);
        self.aggregate_votes(now.monotonic);
        self.poll_timeouts(safety, get_round_trip, now);
        self.follow_certified_block(now.monotonic);
        let certificates = std::mem::take(&mut self.new_certificates);
        self.distribute_certificates(&certificates);
        if !self.is_storage_backlogged {
            self.reserve_commit_votes(safety, &certificates);
            self.reserve_prepare_votes(safety, now.wall_ms);
        }
        self.resend_votes(now.monotonic);
        self.send_heartbeats(safety, now.monotonic);
    }

    fn aggregate_votes(&mut self, now: Duration) {
        let (certificates, partials) =
            self.aggregator.poll(&self.store, &mut self.invalid_signers, now);
        for partial in partials {
            let peers = self.aggregator.list_peers(partial.target.round);
            self.send_message(peers, ConsensusMessage::PartialAggregate(partial));
        }
        for certificate in certificates {
            self.adopt_certificate(&certificate, now);
            let peers = self.aggregator.list_peers(certificate.get_round());
            self.send_message(peers, ConsensusMessage::Certificate(certificate));
        }
    }

    /// An aggregator passes each certificate on to its group, whoever formed it.
    fn distribute_certificates(&mut self, certificates: &[Certificate]) {
        for certificate in certificates {
            let message = ConsensusMessage::Certificate(certificate.clone());
            let mut members = self.aggregator.list_members(certificate.get_round());
            if certificate.kind == VoteKind::Prepare && self.pacemaker.timing.has_shared_cores {
                members.retain(|index| !self.is_backup_voter(*index));
                members.sort_by_key(|index| Reverse(self.store.validators[*index].stake));
            }
            self.send_message(members, message.clone());
            if certificate.kind == VoteKind::Commit && self.is_own(self.leadership.vote_collector) {
                self.effects.push_back(Effect::Send(Recipients::NonVoters, message));
            }
        }
    }

    fn send_message(&mut self, mut recipients: Vec<ValidatorIndex>, message: ConsensusMessage) {
        recipients.retain(|index| !self.is_own(Some(*index)));
        if !recipients.is_empty() {
            self.effects.push_back(Effect::Send(Recipients::Validators(recipients), message));
        }
    }

    pub fn pop_effect(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    /// Returns when to poll again. The caller also polls at least ten times a second.
    pub fn get_deadline(&self) -> Option<Duration> {
        let deadlines = [
            self.aggregator.get_deadline(),
            self.own_votes.get_deadline(),
            self.own_complaint.deadline,
            self.handover.heartbeat_deadline,
        ];
        deadlines.into_iter().flatten().min().filter(|_| !self.is_finished())
    }

    /// Sets the round-trip time within which this node reaches a quorum.
    pub fn set_quorum_round_trip(&mut self, round_trip: Duration) {
        self.pacemaker.quorum_round_trip = round_trip;
    }

    pub fn get_quorum_round_trip(&self) -> Duration {
        self.pacemaker.quorum_round_trip
    }

    /// Follows a change of the key file.
    pub fn set_membership(&mut self, membership: Option<Membership>) {
        let (chain_id, epoch) = (self.store.chain_id, self.get_epoch());
        let start_block_hash = *self.store.get_start_block_hash();
        self.voter =
            membership.map(|membership| Voter { chain_id, epoch, start_block_hash, membership });
    }

    /// Returns how long a commit may take, without backoff.
    pub fn get_base_timeout(&self) -> Duration {
        self.pacemaker.get_base_timeout()
    }

    pub fn get_timing(&self) -> &Timing {
        &self.pacemaker.timing
    }

    pub fn get_schedule(&self) -> &Schedule {
        &self.schedule
    }

    pub fn get_certificates(&self) -> &Certificates {
        self.store.get_certificates()
    }

    pub fn get_epoch(&self) -> Epoch {
        self.store.get_epoch()
    }

    /// Returns the term that the certificates justify.
    pub fn get_term(&self) -> Term {
        self.store.get_term()
    }

    /// Returns the lowest round that can still be certified.
    pub fn get_round(&self) -> Round {
        self.store.get_highest().get_round().next().max(self.get_term().get_first_round())
    }

    pub fn get_voter(&self) -> Option<&Voter> {
        self.voter.as_ref()
    }

    pub fn get_own_index(&self) -> Option<ValidatorIndex> {
        self.voter.as_ref().map(|voter| voter.membership.index)
    }

    /// Whether the leader has lately seen a sign of life from the validator.
    pub fn is_active(&self, index: ValidatorIndex, now: Duration) -> bool {
        self.selector.is_active(index, now)
    }

    /// Whether this node is an aggregator or the leader, or was one lately.
    pub fn is_aggregating(&self) -> bool {
        self.aggregator.has_role()
    }

    /// Lists the validators through which `member` sends its stream to the proposers.
    pub fn list_gateways(&self, member: ValidatorIndex) -> Vec<ValidatorIndex> {
        let group = self.leadership.routing.find_group(member);
        group.map(|group| group.aggregators.clone()).unwrap_or_default()
    }

    /// Whether the validator complains or bypasses its aggregator, and so may be missing proposals.
    pub fn needs_direct_proposals(&self, index: ValidatorIndex, now: Duration) -> bool {
        self.timeouts.is_complaining(index, now) || self.selector.is_bypassing(index, now)
    }

    /// Records that the validator sent something that no honest aggregator sends. This node then
    /// does not name it as an aggregator, nor depend on it for its votes.
    pub fn distrust_validator(&mut self, index: ValidatorIndex) {
        self.selector.distrust_validator(index);
    }

    /// Whether the epoch's last block has committed.
    pub fn is_finished(&self) -> bool {
        self.boundary.is_some_and(|boundary| self.tree.get_head().height >= boundary)
    }

    fn is_own(&self, index: Option<ValidatorIndex>) -> bool {
        index.is_some() && index == self.get_own_index()
    }
}
