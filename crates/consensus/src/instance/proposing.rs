//! Building this node's proposals.

use std::time::Duration;

use handoff_signer::SafetyRules;
use handoff_types::{Block, Header, QuorumCertificate, SharedPayload, Time, ValidatorIndex};

use super::Consensus;
use crate::leaders::{Leadership, Tip};
use crate::ordering::{BlockId, Node};
use crate::tuning::Window;
use crate::votes::PlanningView;
use crate::{Justification, Proposal, RoundTrips};

/// The block that this node may propose next.
pub struct ProposalSlot {
    /// When it is due if there is something to propose, and if there is not.
    pub busy_at: Duration,
    pub idle_at: Duration,
    /// When a reconfiguration command may have a block of its own, which is not paced.
    pub command_at: Duration,
    pub must_be_empty: bool,
    /// Whether an uncommitted ancestor has a reconfiguration command, or the switch has committed.
    pub has_command: bool,
    /// Whether the switch has committed, so that the blocks up to the boundary are all due.
    pub is_tail: bool,
    /// When its oldest uncommitted ancestor arrived.
    pub oldest_at: Option<Duration>,
}

impl Consensus {
    /// Returns the block that the next proposal is expected to extend.
    fn get_parent_id(&self) -> BlockId {
        self.leadership.tip.map_or(self.core.get_highest_id(), Tip::get_id)
    }

    /// Lists the uncommitted blocks that the next proposal is expected to extend, newest first.
    pub fn list_uncommitted_blocks(&self) -> Vec<Block> {
        self.core.tree.iter_ancestors(self.get_parent_id()).filter_map(Node::get_block).collect()
    }

    /// Whether the followed leader has proposed the epoch's last block.
    pub fn has_reached_boundary(&self) -> bool {
        self.leadership.tip.is_some_and(|tip| {
            let path = self.core.tree.find_path(tip.get_id()).unwrap_or_default();
            self.core.find_boundary(&path).is_some_and(|boundary| tip.height >= boundary)
        })
    }

    /// Returns `None` unless this node leads, has the blocks to extend and has capacity in its window.
    pub fn get_proposal_slot(&self, safety: &SafetyRules) -> Option<ProposalSlot> {
        self.outbox.is_own(self.get_leader()).then(|| self.find_slot(safety)).flatten()
    }

    /// Returns the slot that this node has if it leads.
    pub(super) fn find_slot(&self, safety: &SafetyRules) -> Option<ProposalSlot> {
        let (Leadership { term, tip, .. }, round) =
            (&self.leadership, self.leadership.get_next_round());
        // A timeout certificate or another standby can supersede a branch of this node.
        if self.find_voting_record(safety)?.abandoned_term >= *term
            || self.inherited_term >= Some(*term)
            || self.last_proposal.is_some_and(|last| last.round >= round)
            || round <= self.core.store.get_highest().get_round()
            || *term > self.core.get_term().next()
            || self.is_storage_backlogged
            || self.core.is_finished()
        {
            return None;
        }
        let path = self.find_parent_path()?;
        let height = self.get_parent(&path).height;
        let must_be_empty = self.is_window_full(&path)
            || !self.core.is_term_open(round)
            || self.core.find_boundary(&path).is_some_and(|boundary| height >= boundary);
        if (must_be_empty && tip.is_some()) || !self.core.is_within_reach(height.next()) {
            return None;
        }
        // Once the switch has committed, the next epoch can take over, so the rest goes at once.
        let is_tail = self.core.boundary.is_some();
        let due_times = match is_tail || self.monitor.awaits_leader() {
            // An earlier candidate's timeout may be on its way, and two leaders would split the votes.
            _ if tip.is_none() && !self.leadership.list_silent_candidates().is_empty() => {
                let delay = self.condition.commit_round_trip + self.condition.get_load_allowance();
                [self.monitor.term_started_at + delay; 3]
            }
            true => [Duration::ZERO; 3],
            false => {
                let [busy_at, idle_at] = self.pacer.get_due_times(self.monitor.count_undecided());
                // Two overlapping blocks would compete for the same cores, and both take longer.
                let is_sequential = self.pacer.is_sequential();
                [if is_sequential { Duration::MAX } else { Duration::ZERO }, busy_at, idle_at]
            }
        };
        let [command_at, busy_at, idle_at] =
            due_times.map(|due_at| due_at.max(self.monitor.held_until.unwrap_or_default()));
        let (has_command, oldest_at) =
            (is_tail || has_command(&path), self.monitor.get_oldest_time());
        Some(ProposalSlot {
            busy_at,
            idle_at,
            command_at,
            must_be_empty,
            has_command,
            is_tail,
            oldest_at,
        })
    }

    /// Builds the next proposal. It requires a [`ProposalSlot`], and a payload that the caller has
    /// verified. `localities` are disjoint, ascending lists of validators that are near each other.
    ///
    /// The proposal is not made durable first, since a leader that restarts abandons its term.
    pub fn propose(
        &mut self,
        payload: SharedPayload,
        localities: &[Vec<ValidatorIndex>],
        get_round_trip: RoundTrips,
        Time { monotonic: now, wall_ms }: Time,
    ) -> Proposal {
        let leader = self.get_own_index().expect("a node that can propose is a member");
        let (epoch, term) = (self.context.epoch, self.leadership.term);
        let path = self.find_parent_path().expect("a node that can propose has the path");
        let parent = self.get_parent(&path);
        // Nodes may disagree on the schedule while a command is uncommitted, and a switch keeps its
        // leader for the next epoch's first term. A handover is no claim, so no voter would follow a
        // standby that began with it.
        let can_hand_over = parent.round.get_term() == term
            && !self.monitor.awaits_leader()
            && !(self.core.boundary.is_some() || has_command(&path) || payload.command.is_some());
        let ends_epoch =
            self.core.find_boundary(&path).is_some_and(|boundary| parent.height.next() >= boundary);
        let mut round = self.leadership.get_next_round();
        let view = PlanningView {
            schedule: &self.leadership.schedule,
            condition: &self.condition,
            spent_standbys: &self.leadership.takeovers.spent_standbys,
            round,
            leader,
            localities,
            get_round_trip,
            now,
        };
        // A replaced leader that has restarted does not decline. Only its proof prevents a dispute.
        let replaced_leaders = match self.context.has_presence_proofs() {
            true => &self.leadership.takeovers.former_leaders[..],
            false => &[],
        };
        let records = (&self.leadership, &self.monitor, &self.health);
        let (next_leader, is_due) = self.succession.plan_handover(&view, records, replaced_leaders);
        let is_due = is_due
            && (!self.context.has_presence_proofs()
                || self.succession.can_skip_to(&view, next_leader));
        let mut routing = self.planner.plan_routing(&view, &mut self.health);
        if is_due && can_hand_over {
            round = term.get_last_round();
            routing.absent_validators = self.succession.abstainers.iter().copied().collect();
        } else if self.context.has_presence_proofs() {
            routing.absent_validators = self.succession.queries.list_candidates();
        }
        // No later round of this leader would cover for a lost copy or a missing sum.
        let is_last = ends_epoch || round == term.get_last_round();
        (routing.divides_copies, routing.samples_sums) =
            (!is_last, routing.samples_sums && !is_last);
        let header = Header {
            epoch,
            round,
            height: parent.height.next(),
            timestamp_ms: wall_ms,
            proposer: leader,
            next_leader,
            parent: QuorumCertificate::from_block(epoch, parent.round, parent.hash),
            payload_hash: payload.get_hash(),
        };
        let (hash, known) = (header.compute_hash(), self.core.get_certificates().clone());
        let timeout = known.timeout.filter(|_| self.leadership.tip.is_none());
        let justification = timeout
            .map(|timeout| Box::new(Justification { timeout, parent: known.highest.clone() }));
        if justification.is_some() {
            self.leadership.leader = Some(leader);
            self.leadership.justification.clone_from(&justification);
        }
        let mut certificates: Vec<_> = known.commit.into_iter().chain([known.highest]).collect();
        certificates.dedup_by_key(|certificate| certificate.get_round());

        self.core.tree.insert_header(hash, &header);
        self.core.tree.insert_payload(&hash, payload, usize::MAX);
        self.core.approve_payload(&hash);
        self.succession.queries.record_block(&self.condition, hash, now);
        self.last_proposal = Some(Tip::new(hash, &header));
        let max_gap_ms =
            self.plan_gap((round, hash), now).as_millis().clamp(1, u16::MAX.into()) as u16;
        let mut proposal =
            Proposal { header, justification, certificates, routing, max_gap_ms, delay_ms: 0 };
        self.report_own_delay(&mut proposal, now);
        self.accept_proposal(hash, &proposal, now);
        proposal
    }

    /// Returns the longest time between this node's new block with `id` and its next one. A leader
    /// that must wait for a certificate cannot tell, and leaves it to the commit timeout.
    fn plan_gap(&mut self, id: BlockId, now: Duration) -> Duration {
        let path = self.core.tree.find_path(id).expect("the new block extends the head");
        let payload_bytes = path.last().map_or(0, |node| node.payload_bytes);
        let age = now.saturating_sub(self.monitor.get_oldest_time().unwrap_or(now));
        let undecided = (self.monitor.count_undecided() + 1, age);
        let gap = self.pacer.plan_next_block(&self.condition, payload_bytes, undecided, now);
        let must_wait = self.is_window_full(&path) || !self.core.is_term_open(id.0);
        if must_wait { Duration::MAX } else { gap }
    }

    fn is_window_full(&self, path: &[&Node]) -> bool {
        let mut window = Window { block_count: 1, payload_bytes: 0 };
        path.iter().for_each(|node| window.add_block(node.payload_bytes));
        window.exceeds(self.context.tuning.leader_window)
    }

    /// Returns the uncommitted ancestors of the next proposal, if all of their payloads are here.
    fn find_parent_path(&self) -> Option<Vec<&Node>> {
        let path = self.core.tree.find_path(self.get_parent_id()).ok();
        path.filter(|path| path.iter().all(|node| node.payload.is_some()))
    }

    fn get_parent(&self, path: &[&Node]) -> Tip {
        let head = Tip::from_head(self.core.get_head());
        path.last().map_or(head, |node| Tip::new(node.hash, &node.header))
    }
}

fn has_command(path: &[&Node]) -> bool {
    path.iter().any(|node| node.payload.as_ref().is_some_and(|payload| payload.command.is_some()))
}
