//! Everything that one honest validator has signed, across all of its restarts and disks.

use std::collections::{BTreeMap, BTreeSet};

use handoff_consensus::{ConsensusMessage, Timeout};
use handoff_engine::{Message, RecoveryState};
use handoff_types::{
    Epoch, Hash, Header, Round, SafetyRecord, Term, Threshold, ValidatorIndex, VoteKind,
    VoteTarget, check_stake, is_regular_link,
};

use crate::checker::Checker;
use crate::process::Node;
use crate::violation::{describe, require};
use crate::{NodeIndex, Simulation, Violation};

/// What the safety record on the current disk must cover.
#[derive(Clone, Copy, Debug, Default)]
struct Obligations {
    prepare_round: Round,
    commit_round: Round,
    abandoned_term: Term,
}

/// The message in which a vote was first observed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Carrier {
    /// The message was signed just now.
    Vote,
    /// This process signed it, possibly before its last timeout.
    PartialAggregate,
    /// The signature may have been signed with another disk.
    Certificate,
}

#[derive(Default)]
struct EpochHistory {
    votes: BTreeMap<(VoteKind, Round), VoteTarget>,
    /// The prepare votes that `replace_disk` removed from `votes`. Peers may still aggregate them.
    lost_prepare_votes: BTreeSet<VoteTarget>,
    proposals: BTreeMap<Round, Hash>,
    /// The lowest lock round that it reported in a timeout of each term.
    timeouts: BTreeMap<Term, Round>,
    obligations: Obligations,
}

/// Two epochs can be live at once, so each has its own history.
#[derive(Default)]
pub struct SigningHistory {
    epochs: BTreeMap<Epoch, EpochHistory>,
}

impl EpochHistory {
    fn check_vote(
        &mut self,
        (kind, target): (VoteKind, VoteTarget),
        carrier: Carrier,
        checker: &Checker,
    ) -> Result<(), Violation> {
        let VoteTarget { epoch, round, .. } = target;
        if let Some(first) = self.votes.insert((kind, round), target) {
            require!(
                first == target,
                HonestSigning,
                "two {kind:?} votes in round {round} of epoch {epoch}"
            );
            return Ok(());
        }
        let abandoned_term = self.timeouts.last_key_value().map_or(Term(0), |(term, _)| *term);
        require!(
            carrier != Carrier::Vote || round.get_term() > abandoned_term,
            HonestSigning,
            "a {kind:?} vote in round {round} of epoch {epoch} after a timeout of term {abandoned_term}"
        );
        let current_term = checker.get_current_term(epoch);
        require!(
            round.get_term() <= current_term.next(),
            HonestSigning,
            "a {kind:?} vote in term {} of epoch {epoch}, whose current term is {current_term}",
            round.get_term()
        );
        let is_fresh = carrier != Carrier::Certificate;
        match kind {
            VoteKind::Prepare if is_fresh => {
                self.obligations.prepare_round = self.obligations.prepare_round.max(round);
                self.check_anchor(&target, checker)
            }
            VoteKind::Prepare => Ok(()),
            VoteKind::Commit => {
                if is_fresh {
                    self.obligations.commit_round = self.obligations.commit_round.max(round);
                }
                let mut later_timeouts = self.timeouts.range(round.get_term()..);
                later_timeouts.try_for_each(|(term, lock_round)| {
                    check_lock(epoch, (*term, *lock_round), round)
                })
            }
        }
    }

    /// A prepare vote leaves the branch of the previous one only for a certified block, or for the
    /// first block of a term that a timeout certificate began.
    fn check_anchor(&self, target: &VoteTarget, checker: &Checker) -> Result<(), Violation> {
        let VoteTarget { epoch, round, .. } = *target;
        let mut earlier_votes = self.votes.range(..(VoteKind::Prepare, round));
        let Some((_, previous)) = earlier_votes.next_back() else { return Ok(()) };
        let mut hash = target.block_hash;
        while hash != previous.block_hash {
            let header = checker.blocks.get(&hash).map(|block| &block.header);
            let header =
                header.filter(|header| header.epoch == epoch && header.round > previous.round);
            let Some(header) = header else {
                return Err(describe!(
                    HonestSigning,
                    "the vote in round {round} of epoch {epoch} has no anchor above its vote in round {}",
                    previous.round
                ));
            };
            hash = header.get_parent_hash();
            let parent_round = header.parent.target.round;
            let is_certified = checker.certificates.contains_key(&hash)
                || checker.unsent_certificates.contains(&hash)
                || parent_round == Round(0);
            let is_justified = is_certified && checker.follows_timeout(header);
            require!(
                is_justified || is_regular_link(parent_round, header.round),
                HonestSigning,
                "the vote in round {round} of epoch {epoch} covers a link from round {parent_round} \
                 to round {} that is neither regular nor justified",
                header.round
            );
            let parent = checker.blocks.get(&hash).filter(|parent| parent.header.epoch == epoch);
            require!(
                parent.is_none_or(|parent| parent.header.round == parent_round),
                HonestSigning,
                "the vote in round {round} of epoch {epoch} covers a block with the false parent \
                 round {parent_round}"
            );
            if is_justified || (is_certified && parent_round >= previous.round) {
                break;
            }
        }
        Ok(())
    }

    fn check_timeout(&mut self, timeout: &Timeout) -> Result<(), Violation> {
        let Timeout { term, certificates, .. } = timeout;
        let VoteTarget { epoch, round: lock_round, .. } = *certificates.highest.get_target();
        let timed_out_term = certificates.timeout.as_ref().map_or(Term(0), |timeout| timeout.term);
        let current_term = lock_round.next().get_term().max(timed_out_term.next());
        require!(
            *term == current_term,
            HonestSigning,
            "a timeout of term {term} in epoch {epoch}, whose certificates show term {current_term}"
        );
        let rounds = (VoteKind::Commit, Round(0))..=(VoteKind::Commit, term.get_last_round());
        if let Some(((_, commit_round), _)) = self.votes.range(rounds).next_back() {
            check_lock(epoch, (*term, lock_round), *commit_round)?;
        }
        let lowest_round = self.timeouts.entry(*term).or_insert(lock_round);
        *lowest_round = lock_round.min(*lowest_round);
        self.obligations.abandoned_term = self.obligations.abandoned_term.max(*term);
        Ok(())
    }
}

fn check_lock(
    epoch: Epoch,
    (term, lock_round): (Term, Round),
    commit_round: Round,
) -> Result<(), Violation> {
    require!(
        lock_round >= commit_round,
        HonestSigning,
        "a timeout of term {term} in epoch {epoch} reports round {lock_round}, \
         below a commit vote in round {commit_round}"
    );
    Ok(())
}

impl SigningHistory {
    /// An aggregator's own vote appears only in its sums, so `own_index` is looked up in those.
    pub fn check_message(
        &mut self,
        message: &ConsensusMessage,
        own_index: Option<ValidatorIndex>,
        checker: &Checker,
    ) -> Result<(), Violation> {
        let history = self.epochs.entry(message.get_epoch()).or_default();
        let (key, signers, carrier) = match message {
            ConsensusMessage::Vote(vote) => {
                return history.check_vote((vote.kind, vote.target), Carrier::Vote, checker);
            }
            ConsensusMessage::Timeout(timeout) => return history.check_timeout(timeout),
            ConsensusMessage::PartialAggregate(aggregate) => (
                (aggregate.kind, aggregate.target),
                &aggregate.votes.signers,
                Carrier::PartialAggregate,
            ),
            ConsensusMessage::Certificate(certificate) => (
                (certificate.kind, certificate.quorum.target),
                &certificate.quorum.votes.signers,
                Carrier::Certificate,
            ),
            _ => return Ok(()),
        };
        match own_index.is_some_and(|index| signers.contains(index)) {
            true => history.check_vote(key, carrier, checker),
            false => Ok(()),
        }
    }

    pub fn get_last_voted_round(&self, epoch: Epoch) -> Round {
        self.epochs.get(&epoch).map_or(Round(0), |history| {
            let mut votes = history.votes.range(..(VoteKind::Commit, Round(0)));
            votes.next_back().map_or(Round(0), |((_, round), _)| *round)
        })
    }

    /// `header` is this validator's own.
    pub fn check_proposal(&mut self, header: &Header) -> Result<(), Violation> {
        let (Header { epoch, round, .. }, hash) = (header, header.compute_hash());
        let first = *self.epochs.entry(*epoch).or_default().proposals.entry(*round).or_insert(hash);
        require!(first == hash, HonestSigning, "two proposals in round {round} of epoch {epoch}");
        Ok(())
    }

    /// A proposal is not made durable first, so a restarted leader may propose again in a round.
    /// Only one of the two can be certified.
    pub fn forget_proposals(&mut self) {
        self.epochs.values_mut().for_each(|history| history.proposals.clear());
    }

    /// A record may forget an epoch, since the validator then signs nothing in it.
    pub fn check_durability(&self, record: &SafetyRecord) -> Result<(), Violation> {
        for (epoch, EpochHistory { obligations, .. }) in &self.epochs {
            let Some(record) = record.get_voting_record(*epoch) else { continue };
            require!(
                record.last_voted_round >= obligations.prepare_round
                    && record.get_lock_round() >= obligations.commit_round
                    && record.abandoned_term >= obligations.abandoned_term,
                HonestSigning,
                "it signed {obligations:?} in epoch {epoch}, but its disk records round {}, \
                 lock {} and term {}",
                record.last_voted_round,
                record.get_lock_round(),
                record.abandoned_term
            );
        }
        Ok(())
    }

    /// A replaced disk has no record of earlier signatures. They still bind the validator, except
    /// for its prepare votes in a term that no certificate has reached: if the nonce commits in an
    /// earlier term, those blocks are never certified (`docs/protocol/safety.md`). Until then they can
    /// be, so those votes still count toward a quorum.
    pub fn replace_disk(&mut self, checker: &Checker) {
        for (epoch, history) in &mut self.epochs {
            history.obligations = Obligations::default();
            let current_term = checker.get_current_term(*epoch);
            history.votes.retain(|(kind, round), target| {
                let is_binding = *kind == VoteKind::Commit || round.get_term() <= current_term;
                if !is_binding {
                    history.lost_prepare_votes.insert(*target);
                }
                is_binding
            });
        }
    }
}

impl Simulation {
    pub(crate) fn check_signing(
        &mut self,
        sender: NodeIndex,
        message: &Message,
    ) -> Result<(), Violation> {
        self.record_unsent_certificate(sender, message);
        self.check_commit_vote(sender, message)?;
        let Node {
            signing: Some(signing), keyring, lost_disk_at, is_nonce_required, process, ..
        } = &mut self.nodes[sender]
        else {
            return Ok(());
        };
        let Some(epoch) = message.get_epoch() else { return Ok(()) };
        let record = self.checker.model.find_epoch(epoch);
        let record =
            record.ok_or_else(|| describe!(GatedSwitch, "epoch {epoch} acts before its switch"))?;
        let own_index = keyring.find_membership(&record.validators).map(|member| member.index);
        if let Some(height) = *lost_disk_at
            && let Message::Consensus(ConsensusMessage::Vote(_) | ConsensusMessage::Timeout(_)) =
                message
        {
            let has_committed = self.checker.model.get_height() > height;
            require!(
                has_committed || !*is_nonce_required,
                HonestSigning,
                "it signs after a lost disk, without a nonce"
            );
            // A nonce in the tail of an epoch does not recover the next one.
            let status = process.as_ref().and_then(|process| process.status.as_ref());
            let status = status.filter(|status| status.view.get_next_epoch().is_none());
            lost_disk_at.take_if(|_| {
                status.is_some_and(|status| status.recovery == RecoveryState::Recovered)
            });
        }
        match message {
            Message::Proposal { proposal, .. } => {
                self.checker.record_handover(&proposal.header);
                signing.check_proposal(&proposal.header)
            }
            Message::Consensus(message) => signing.check_message(message, own_index, &self.checker),
            _ => Ok(()),
        }
    }

    /// Whether a quorum has cast prepare votes for `target`. `with_unobserved` adds those that
    /// `sender` and the Byzantine nodes may have cast without sending them.
    fn has_prepare_quorum(
        &self,
        target: &VoteTarget,
        sender: NodeIndex,
        with_unobserved: bool,
    ) -> bool {
        let Some(record) = self.get_model().find_epoch(target.epoch) else { return false };
        let may_have_voted = |node: &NodeIndex| {
            let signing = self.nodes[*node].signing.as_ref();
            let history = signing.and_then(|signing| signing.epochs.get(&target.epoch));
            if history.is_some_and(|history| history.lost_prepare_votes.contains(target)) {
                return true;
            }
            match history.and_then(|history| history.votes.get(&(VoteKind::Prepare, target.round)))
            {
                Some(vote) => vote.block_hash == target.block_hash,
                None => with_unobserved && (*node == sender || signing.is_none()),
            }
        };
        let voters = (0..self.nodes.len()).filter(may_have_voted);
        let members =
            voters.filter_map(|node| self.get_keyring(node).find_membership(&record.validators));
        let indices: BTreeSet<_> = members.map(|member| member.index).collect();
        check_stake(&record.validators, indices, Threshold::TwoThirds).is_ok()
    }

    /// Returns the target of the honest `sender`'s own commit vote in `message`.
    fn find_commit_vote(&self, sender: NodeIndex, message: &Message) -> Option<VoteTarget> {
        self.nodes[sender].signing.as_ref()?;
        let (kind, target) = match message {
            Message::Consensus(ConsensusMessage::Vote(vote)) => (vote.kind, vote.target),
            Message::Consensus(ConsensusMessage::PartialAggregate(partial)) => {
                let validators = &self.get_model().find_epoch(partial.target.epoch)?.validators;
                let own_index = self.get_keyring(sender).find_membership(validators)?.index;
                partial
                    .votes
                    .signers
                    .contains(own_index)
                    .then_some((partial.kind, partial.target))?
            }
            _ => return None,
        };
        (kind == VoteKind::Commit).then_some(target)
    }

    /// A commit vote follows a prepare certificate that is known, or that `sender` could have formed.
    fn check_commit_vote(&self, sender: NodeIndex, message: &Message) -> Result<(), Violation> {
        let Some(target) = self.find_commit_vote(sender, message) else { return Ok(()) };
        let VoteTarget { epoch, round, block_hash, .. } = target;
        require!(
            self.checker.certificates.contains_key(&block_hash)
                || self.has_prepare_quorum(&target, sender, true),
            HonestSigning,
            "a commit vote in round {round} of epoch {epoch} has no quorum of prepare votes"
        );
        Ok(())
    }

    /// A node may form a certificate that it has nobody to send to. So if `message` has votes beyond
    /// the known terms, a term counts as begun once `sender` could have had a quorum that leads into
    /// it. A parent that `sender` did not vote for counts as prepared only by observed votes.
    fn record_unsent_certificate(&mut self, sender: NodeIndex, message: &Message) -> Option<()> {
        let VoteTarget { epoch, round, block_hash, .. } = match message {
            Message::Consensus(ConsensusMessage::Vote(vote)) => vote.target,
            Message::Consensus(ConsensusMessage::PartialAggregate(partial)) => partial.target,
            _ => return None,
        };
        let find_history = |node: NodeIndex| self.nodes[node].signing.as_ref()?.epochs.get(&epoch);
        let find_vote = |node, round| find_history(node)?.votes.get(&(VoteKind::Prepare, round));
        self.get_model().find_epoch(epoch)?;
        let parent = self.checker.blocks.get(&block_hash).map(|block| &block.header.parent.target);
        let is_unvoted = |voted: &&VoteTarget| {
            find_vote(sender, voted.round).is_none_or(|own| own.block_hash != voted.block_hash)
        };
        let prepared_parent = parent
            .filter(is_unvoted)
            .filter(|voted| self.has_prepare_quorum(voted, sender, false))
            .map(|voted| voted.block_hash);
        if round.get_term() > self.checker.get_current_term(epoch).next() {
            let histories = (0..self.nodes.len()).filter_map(find_history);
            let targets = histories
                .flat_map(|history| history.votes.values())
                .filter(|voted| self.has_prepare_quorum(voted, sender, true));
            let prepared_round = targets.map(|target| target.round).max()?;
            self.checker.record_term(epoch, prepared_round.next().get_term());
        }
        self.checker.unsent_certificates.extend(prepared_parent);
        Some(())
    }
}
