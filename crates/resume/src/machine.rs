//! The state, and the one function that changes it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use handoff_types::{Epoch, PublicKey, Round, ValidatorIndex};

use crate::{Freshness, Input, LocalView, Output, RecordState, Response, StakeTotals, WaitReason};

/// An absent validator gets this long to deliver a certificate that refutes a confirmation.
pub const QUORUM_RESUME_DELAY: Duration = Duration::from_secs(30);
const PROMPT_RESUME_PERCENT: u128 = 90;
pub const CHALLENGE_INTERVAL: Duration = Duration::from_millis(400);
/// A running peer dials again within 3 s. This node cannot dial one that is in no set.
pub const RECONNECT_DELAY: Duration = Duration::from_millis(3500);
/// A connected peer gets this long to respond, from its first challenge.
pub const PEER_RESPONSE_TIMEOUT: Duration = Duration::from_secs(4);
/// Identities and reports are free, so this limits the total time for which they alone delay a node.
pub const MAX_PEER_WAIT: Duration = Duration::from_secs(35);

/// What a connected peer has reported in the current stall.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum PeerReport {
    Missing {
        deadline: Duration,
    },
    /// The peer claims a later epoch or a greater height than this node's.
    Ahead {
        deadline: Duration,
    },
    NotAhead,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum ChainState {
    #[default]
    Committing,
    /// Commits up to this round do not end the stall, because a leader can withhold them and
    /// release them one at a time.
    Stalled(Epoch, Round),
}

/// Everything that the next commit discards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct CommitInterval {
    started_at: Duration,
    chain_state: ChainState,
    /// The length of the stall at the last poll.
    stall_duration: Duration,
    responses: BTreeMap<ValidatorIndex, Response>,
    /// The peers that were connected at the last challenge.
    peer_reports: BTreeMap<PublicKey, PeerReport>,
}

/// The time that counts toward [`MAX_PEER_WAIT`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct PeerWait {
    total_duration: Duration,
    /// The last poll, if it ended with [`WaitReason::PeerPending`].
    pending_since: Option<Duration>,
}

/// One instance serves one run of a node. Every time is monotonic.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ResumeMachine {
    freshness: Freshness,
    reconnect_deadline: Duration,
    interval: CommitInterval,
    /// The sum of the stalls that a commit has ended.
    past_stall_duration: Duration,
    peer_wait: PeerWait,
    next_challenge_at: Duration,
}

impl ResumeMachine {
    pub fn new(freshness: Freshness) -> Self {
        Self {
            freshness,
            reconnect_deadline: RECONNECT_DELAY,
            interval: CommitInterval::default(),
            past_stall_duration: Duration::ZERO,
            peer_wait: PeerWait::default(),
            next_challenge_at: Duration::ZERO,
        }
    }

    /// Only [`Input::Challenge`] and [`Input::Poll`] have an output.
    pub fn apply_input(&mut self, input: Input, now: Duration) -> Option<Output> {
        match input {
            Input::Start { is_launch } => {
                self.interval.started_at = now;
                self.reconnect_deadline = if is_launch { now } else { now + RECONNECT_DELAY };
            }
            Input::Confirm => self.freshness = self.freshness.max(Freshness::Confirmed),
            Input::RecordWitnessed => self.freshness = Freshness::Witnessed,
            Input::Commit(epoch, round) => match self.interval.chain_state {
                ChainState::Stalled(certified_epoch, certified_round)
                    if (epoch, round) <= (certified_epoch, certified_round) => {}
                ChainState::Stalled(..) | ChainState::Committing => self.start_interval(now),
            },
            Input::StateReplaced => self.start_interval(now),
            Input::Stall(epoch, round) => {
                if self.interval.chain_state == ChainState::Committing {
                    self.interval.chain_state = ChainState::Stalled(epoch, round);
                }
            }
            Input::Challenge { .. } if now < self.next_challenge_at => {}
            Input::Challenge { members, connected_peers } => {
                self.next_challenge_at = now + CHALLENGE_INTERVAL;
                return Some(Output::Challenge(self.challenge_peers(
                    members,
                    connected_peers,
                    now,
                )));
            }
            Input::PeerReport { peer, is_ahead } => {
                let report = self.interval.peer_reports.get_mut(&peer)?;
                *report = match (is_ahead, *report) {
                    (true, PeerReport::Ahead { deadline }) => PeerReport::Ahead { deadline },
                    (true, _) => PeerReport::Ahead { deadline: now + QUORUM_RESUME_DELAY },
                    (false, _) => PeerReport::NotAhead,
                };
            }
            Input::Response(response) => {
                _ = self.interval.responses.insert(response.index, response)
            }
            Input::Poll(view) => {
                let pending_since = self.peer_wait.pending_since.take().unwrap_or(now);
                self.peer_wait.total_duration += now.saturating_sub(pending_since);
                let result = self.check_conditions(view, now);
                match result {
                    Ok(()) => self.freshness = Freshness::Witnessed,
                    Err(WaitReason::PeerPending) => self.peer_wait.pending_since = Some(now),
                    Err(_) => {}
                }
                return Some(result.map_or_else(Output::Wait, |()| Output::Resume));
            }
        }
        None
    }

    pub fn get_freshness(&self) -> Freshness {
        self.freshness
    }

    /// Returns the state that this node reports if its files alone show `stored_state`.
    pub fn get_record_state(&self, stored_state: RecordState) -> RecordState {
        match (stored_state, self.freshness) {
            (RecordState::Missing, _) | (_, Freshness::Confirmed | Freshness::Witnessed) => {
                stored_state
            }
            (_, Freshness::Unknown) => RecordState::Unconfirmed,
        }
    }

    /// Returns how long this node has seen no commit, if that is at least `stall_timeout`.
    pub fn measure_stall(&self, stall_timeout: Duration, now: Duration) -> Option<Duration> {
        let duration = now.saturating_sub(self.interval.started_at);
        (duration >= stall_timeout).then_some(duration)
    }

    /// Yields the members whose last response in the current stall has `record_state`.
    pub fn iter_responses(&self, record_state: RecordState) -> impl Iterator<Item = &Response> {
        self.interval
            .responses
            .values()
            .filter(move |response| response.record_state == record_state)
    }

    fn start_interval(&mut self, started_at: Duration) {
        self.past_stall_duration += self.interval.stall_duration;
        self.interval = CommitInterval { started_at, ..CommitInterval::default() };
    }

    /// Returns the members whose response is missing or may change, and the peers that may be ahead.
    fn challenge_peers(
        &mut self,
        members: &[PublicKey],
        connected_peers: &[PublicKey],
        now: Duration,
    ) -> Vec<PublicKey> {
        let CommitInterval { responses, peer_reports, .. } = &mut self.interval;
        let missing = PeerReport::Missing { deadline: now + PEER_RESPONSE_TIMEOUT };
        *peer_reports = (connected_peers.iter())
            .map(|peer| (*peer, *peer_reports.get(peer).unwrap_or(&missing)))
            .collect();
        let members = members.iter().zip(0..).filter(|(_, index)| {
            responses
                .get(index)
                .is_none_or(|response| response.record_state == RecordState::Unconfirmed)
        });
        // Each report of a later history makes the synchronizer ask for it.
        let peers = peer_reports.iter().filter(|(_, report)| **report != PeerReport::NotAhead);
        let members = members.map(|(identity, _)| *identity);
        let recipients: BTreeSet<_> = members.chain(peers.map(|(peer, _)| *peer)).collect();
        recipients.into_iter().collect()
    }

    fn check_conditions(&mut self, view: LocalView, now: Duration) -> Result<(), WaitReason> {
        let require = |condition: bool, reason| condition.then_some(()).ok_or(reason);
        let stall = self.measure_stall(view.stall_timeout, now).ok_or(WaitReason::NotStalled)?;
        // A joiner cannot resume before its epoch, but its wait counts.
        self.interval.stall_duration = stall;
        let mut own_response = view.own_response.ok_or(WaitReason::NoRecord)?;
        own_response.record_state = self.get_record_state(own_response.record_state);
        self.interval.responses.insert(own_response.index, own_response);
        require(self.freshness != Freshness::Unknown, WaitReason::Unconfirmed)?;
        require(view.has_certified_history, WaitReason::UncertifiedEntry)?;
        // Even in a later stall, the running validators get one stall timeout to respond.
        let has_response_time_elapsed = stall >= QUORUM_RESUME_DELAY.min(2 * view.stall_timeout);
        require(self.has_quorum(view.validators, has_response_time_elapsed), WaitReason::NoQuorum)?;
        require(now >= self.reconnect_deadline, WaitReason::Reconnecting)?;
        let is_peer_wait_over =
            has_response_time_elapsed && self.peer_wait.total_duration >= MAX_PEER_WAIT;
        let is_peer_pending = view.connected_peers.iter().any(|peer| self.is_pending(peer, now));
        require(is_peer_wait_over || !is_peer_pending, WaitReason::PeerPending)?;
        require(view.is_plan_attested, WaitReason::UnattestedPlan)?;
        require(view.has_reached_floor, WaitReason::BelowFloor)?;
        require(
            !self.has_lost_boundary_votes(view.previous_validators),
            WaitReason::LostBoundaryVotes,
        )
    }

    fn has_quorum(&self, validators: StakeTotals, has_response_time_elapsed: bool) -> bool {
        let responses = (self.iter_responses(RecordState::Present))
            .chain(self.iter_responses(RecordState::BeforeBoundary));
        let stake: u128 = responses.map(|response| response.stake).sum();
        let total_stall_duration = self.past_stall_duration + self.interval.stall_duration;
        let has_waited = has_response_time_elapsed
            && (self.freshness == Freshness::Witnessed
                || total_stall_duration >= QUORUM_RESUME_DELAY);
        let have_all_responded = self.interval.responses.len() == validators.member_count;
        stake * 100 >= validators.total_stake * PROMPT_RESUME_PERCENT
            || ((has_waited || have_all_responded) && stake >= validators.quorum_stake)
    }

    fn is_pending(&self, peer: &PublicKey, now: Duration) -> bool {
        match self.interval.peer_reports.get(peer) {
            Some(PeerReport::Missing { deadline } | PeerReport::Ahead { deadline }) => {
                now < *deadline
            }
            Some(PeerReport::NotAhead) => false,
            None => true,
        }
    }

    /// A quorum of the previous set journaled its epoch's last block, so less than 1/3 of it can lack
    /// that block with intact disks. Byzantine members can add less than another 1/3, which must not
    /// stop a quorum in which a member has the block.
    fn has_lost_boundary_votes(&self, previous_validators: StakeTotals) -> bool {
        let responses = self.iter_responses(RecordState::BeforeBoundary);
        let stakes: BTreeMap<_, _> =
            responses.filter_map(|response| response.previous_membership).collect();
        let stake: u128 = stakes.values().sum();
        let StakeTotals { total_stake, quorum_stake, .. } = previous_validators;
        stake >= quorum_stake
            || (total_stake - stake < quorum_stake
                && self.iter_responses(RecordState::Present).next().is_none())
    }
}
