//! The reports, the plan and its application.

use super::history::{BlockId, EPOCH_COUNT, Generation, GenerationId, History, ROOT, Term};
use super::{Disk, GenerationModel, HONEST_COUNT, Rule, State};

/// The other two validators are no quorum.
const MIN_INTACT_COUNT: usize = 2;

/// What an honest operator contributes to a recovery. The fourth validator reports an empty disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// The node writes no report, and keeps running on its disk.
    Straggler,
    CurrentDisk,
    Backup,
    EmptyDisk,
}

pub(super) const ROLES: [Role; 4] =
    [Role::Straggler, Role::CurrentDisk, Role::Backup, Role::EmptyDisk];

impl Disk {
    fn iter_blocks(&self) -> impl Iterator<Item = BlockId> + use<> {
        self.locks.into_iter().chain(self.heads)
    }
}

impl GenerationModel {
    /// Returns the highest generation in which some report has a certificate. A generation without
    /// one has not begun, so the plan may keep what it would have discarded.
    fn select_parent(history: &History, reports: &[Disk]) -> GenerationId {
        let blocks = reports.iter().flat_map(Disk::iter_blocks);
        let generations = blocks.map(|id| history.get_block(id).generation);
        generations.max_by_key(|id| history.get_generation(*id).number).unwrap_or(ROOT)
    }

    fn compute_number(&self, state: &State, reports: &[Disk]) -> u8 {
        let numbers =
            reports.iter().map(|disk| state.history.get_generation(disk.generation).number);
        let counter = numbers.max().unwrap_or(0) + 1;
        // The report time advances by at least one second between two recoveries.
        let report_time = state.recovery_count + 1;
        if self.rule == Rule::PlainCounter { counter } else { counter.max(report_time) }
    }

    /// Returns `None` if the plan refuses the reports.
    pub(super) fn apply_plan(
        &self,
        mut state: State,
        roles: [Role; HONEST_COUNT],
    ) -> Option<State> {
        let mut reports = Vec::new();
        for (node, role) in state.nodes.iter_mut().zip(roles) {
            node.disk = match role {
                Role::Straggler => continue,
                Role::CurrentDisk => node.disk,
                Role::Backup => Disk { first_fresh_block: Some(ROOT), ..node.backup? },
                Role::EmptyDisk => Disk { first_fresh_block: Some(ROOT), ..Disk::default() },
            };
            reports.push(node.disk);
        }
        let history = &state.history;
        let parent = Self::select_parent(history, &reports);
        let is_valid = |id: &BlockId| history.verify_block(self.rule, parent, *id);
        let has_discarded_head = reports.iter().any(|disk| !disk.heads.iter().all(is_valid));
        if has_discarded_head && self.rule != Rule::AcceptDiscardedReport {
            return None;
        }
        let (mut locks, mut abandoned_terms) = ([ROOT; EPOCH_COUNT], [0; EPOCH_COUNT]);
        for epoch in 0..self.get_epoch_count() {
            let certificates =
                reports.iter().flat_map(|disk| [disk.locks[epoch], disk.heads[epoch]]);
            let get_term = |id: &BlockId| history.get_block(*id).term;
            locks[epoch] = certificates.filter(is_valid).max_by_key(get_term)?;
            // The consensus model checks the margin of two terms, which covers unfinished votes.
            let terms = reports.iter().map(|disk| disk.voted_terms[epoch]);
            abandoned_terms[epoch] = terms.fold(get_term(&locks[epoch]), Term::max);
        }
        let branch_terms = locks.map(|id| history.get_block(id).term);
        let intact_count = reports.iter().filter(|disk| disk.first_fresh_block.is_none()).count();
        let is_lossless =
            intact_count >= MIN_INTACT_COUNT - usize::from(self.rule == Rule::OneIntactReport);
        let is_kept = |id| history.is_descendant(locks[history.get_block(id).epoch], id);
        state.has_lost_commit |=
            is_lossless && !history.iter_commits(history.get_newest_generation()).all(is_kept);

        let number = self.compute_number(&state, &reports);
        let is_parent_highest = reports.iter().all(|disk| {
            history.get_generation(disk.generation).number <= history.get_generation(parent).number
        });
        let mut generation = parent;
        if !is_lossless || !is_parent_highest {
            let is_split_late = self.rule == Rule::SplitAtAbandonedTerm;
            let last_parent_terms = if is_split_late { abandoned_terms } else { branch_terms };
            let added = Generation { number, parent, branch_terms, last_parent_terms };
            state.history.generations.push(added);
            generation = state.history.get_newest_generation();
        }
        for (node, _) in
            state.nodes.iter_mut().zip(roles).filter(|(_, role)| *role != Role::Straggler)
        {
            let (heads, voted_terms) = (node.disk.heads, abandoned_terms);
            node.disk =
                Disk { generation, heads, locks, voted_terms, abandoned_terms, ..Disk::default() };
        }
        state.recovery_count += 1;
        Some(state)
    }
}
