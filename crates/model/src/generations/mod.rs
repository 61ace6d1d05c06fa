//! `handoff recover`: reports, plans, generations and vote domains.
//!
//! Three validators are honest. The fourth signs everything in every domain, and replays any
//! certificate to any node at any time. Two honest votes thus form a certificate in one step, and each
//! term has one round: the consensus model covers timeouts and links. A recovery takes current disks,
//! backups or empty disks, and may leave a straggler at, below or beyond its branch.
//!
//! With a handoff, the first block of epoch 0 is the switch, and the second is the boundary. Epoch 1
//! runs beside that tail, and a node executes its blocks only after the boundary.

mod history;
mod plan;

use stateright::{Model, Property};

use history::{Block, BlockId, EPOCH_COUNT, GenerationId, History, ROOT, Term};
use plan::ROLES;
pub use plan::Role;

pub const LOSSLESS_PLAN_KEEPS_COMMITS: &str = "a lossless plan keeps every commit";
pub const NO_CONFLICTING_COMMITS: &str = "the commits of one generation never conflict";
pub const NO_DISCARDED_BLOCK: &str = "no node holds a block that its generation has discarded";
pub const NEWEST_GENERATION_RUNS: &str = "no node of the newest generation stops";

const HONEST_COUNT: usize = 3;
/// The number of blocks of epoch 0 in a model with a handoff.
const BOUNDARY_DEPTH: usize = 2;

/// The product's rules, or the product's rules with one of them changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    Product,
    /// A vote does not name its generation.
    NoDomain,
    /// The rounds up to the plan's abandoned term verify under the parent.
    SplitAtAbandonedTerm,
    /// A generation's number is the highest reported one plus 1.
    PlainCounter,
    /// A straggler compares its blocks only with the new generation's branch, not with its own lineage.
    CompareOnlyNewBranch,
    /// A straggler compares only its head, and not its last block of the previous epoch.
    CompareOnlyHead,
    /// The plan accepts a report whose head an earlier plan has discarded.
    AcceptDiscardedReport,
    /// One intact report of four makes a plan lossless.
    OneIntactReport,
}

#[derive(Clone, Copy, Debug)]
pub struct GenerationModel {
    pub rule: Rule,
    pub block_count: usize,
    pub recovery_count: u8,
    pub has_backups: bool,
    pub has_handoff: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Disk {
    generation: GenerationId,
    /// The last executed block of each epoch.
    heads: [BlockId; EPOCH_COUNT],
    locks: [BlockId; EPOCH_COUNT],
    voted_terms: [Term; EPOCH_COUNT],
    abandoned_terms: [Term; EPOCH_COUNT],
    /// While the node waits for its nonce, the first block that can contain the nonce.
    first_fresh_block: Option<BlockId>,
    is_stopped: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Node {
    disk: Disk,
    backup: Option<Disk>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    history: History,
    /// The validators are interchangeable, so they are sorted.
    nodes: [Node; HONEST_COUNT],
    recovery_count: u8,
    has_lost_commit: bool,
}

/// In a vote, the honest validators other than `absent_node` sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Prepare { absent_node: usize, epoch: usize, parent: BlockId },
    Commit { absent_node: usize, block: BlockId },
    ReceivePrepareCertificate { node: usize, block: BlockId },
    ReceiveCommitCertificate { node: usize, block: BlockId },
    ReceiveRecoveryProof { node: usize, generation: GenerationId },
    BackUp,
    Recover([Role; HONEST_COUNT]),
}

impl GenerationModel {
    fn get_epoch_count(&self) -> usize {
        if self.has_handoff { EPOCH_COUNT } else { 1 }
    }

    fn can_vote(disk: &Disk, epoch: usize) -> bool {
        !disk.is_stopped
            && disk.first_fresh_block.is_none()
            && (epoch == 0 || disk.heads[0] != ROOT)
    }

    fn get_voters(nodes: &mut [Node; HONEST_COUNT], absent_node: usize) -> [&mut Disk; 2] {
        let indexes = [1, 2].map(|offset| (absent_node + offset) % HONEST_COUNT);
        nodes.get_disjoint_mut(indexes).expect("the indexes differ").map(|node| &mut node.disk)
    }

    /// The block has the first term above both voters' records. Its parent is at least as high as
    /// their locks, as a timeout certificate would require.
    fn prepare_block(
        &self,
        state: &mut State,
        absent_node: usize,
        epoch: usize,
        parent: BlockId,
    ) -> Option<()> {
        let (history, voters) = (&state.history, Self::get_voters(&mut state.nodes, absent_node));
        let parent_block = history.get_block(parent);
        let parent_term = if parent_block.epoch == epoch { parent_block.term } else { 0 };
        let term =
            voters.iter().map(|disk| disk.voted_terms[epoch]).fold(parent_term, Term::max) + 1;
        let generation = voters[0].generation;
        let is_accepted = |disk: &&mut Disk| {
            let is_extension = match (epoch, parent_block.epoch) {
                (0, 0) => {
                    !self.has_handoff || history.iter_ancestors(parent).count() < BOUNDARY_DEPTH
                }
                (0, _) => false,
                _ => {
                    let switch = history.iter_ancestors(disk.heads[0]).last().unwrap_or(ROOT);
                    parent == switch
                        || parent_block.epoch == 1 && history.is_descendant(parent, switch)
                }
            };
            Self::can_vote(disk, epoch)
                && is_extension
                && (disk.generation == generation || self.rule == Rule::NoDomain)
                && history.verify_block(self.rule, disk.generation, parent)
                && parent_term >= history.get_block(disk.locks[epoch]).term
        };
        voters.iter().all(is_accepted).then_some(())?;
        for disk in voters {
            (disk.voted_terms[epoch], disk.abandoned_terms[epoch]) = (term, term - 1);
        }
        state.history.blocks.push(Block { epoch, term, parent, generation, is_committed: false });
        Some(())
    }

    fn commit_block(&self, state: &mut State, absent_node: usize, id: BlockId) -> Option<()> {
        let block = state.history.get_block(id);
        for disk in Self::get_voters(&mut state.nodes, absent_node) {
            let is_allowed = Self::can_vote(disk, block.epoch)
                && block.term > disk.abandoned_terms[block.epoch]
                && state.history.verify_block(self.rule, disk.generation, id);
            is_allowed.then(|| Self::raise_lock(&state.history, disk, id))?;
        }
        state.history.blocks[usize::from(id)].is_committed = true;
        Some(())
    }

    fn raise_lock(history: &History, disk: &mut Disk, id: BlockId) {
        let Block { epoch, term, .. } = history.get_block(id);
        if term > history.get_block(disk.locks[epoch]).term {
            disk.locks[epoch] = id;
        }
    }

    /// Handles a certificate or a recovery proof of `generation`.
    fn receive_generation(&self, history: &History, disk: &mut Disk, generation: GenerationId) {
        let [own, other] = [disk.generation, generation].map(|id| history.get_generation(id));
        if disk.is_stopped || generation == disk.generation || other.number < own.number {
            return;
        }
        let is_in_epoch_1 =
            self.has_handoff && history.iter_ancestors(disk.heads[0]).count() == BOUNDARY_DEPTH;
        let is_kept = |id: BlockId| {
            let Block { epoch, term, .. } = history.get_block(id);
            match self.rule {
                Rule::CompareOnlyNewBranch => term <= other.branch_terms[epoch],
                Rule::CompareOnlyHead if is_in_epoch_1 && epoch == 0 => true,
                _ => history.verify_block(self.rule, generation, id),
            }
        };
        if other.number == own.number || !disk.heads.into_iter().all(is_kept) {
            disk.is_stopped = true;
            return;
        }
        let locks = [0, 1].map(|epoch| {
            Some(disk.locks[epoch]).filter(|id| is_kept(*id)).unwrap_or(disk.heads[epoch])
        });
        let first_fresh_block = Some(history.blocks.len() as BlockId);
        *disk = Disk { generation, heads: disk.heads, locks, first_fresh_block, ..Disk::default() };
    }

    fn execute_block(&self, history: &History, disk: &mut Disk, id: BlockId) {
        let Block { epoch, term, .. } = history.get_block(id);
        if disk.heads.iter().any(|head| history.has_conflict(*head, id)) {
            disk.is_stopped = true;
        } else if history.is_descendant(id, disk.heads[epoch])
            && (epoch == 0 || history.iter_ancestors(disk.heads[0]).count() == BOUNDARY_DEPTH)
        {
            disk.heads[epoch] = id;
            // A nonce in the tail recovers only epoch 0, so the model of a handoff commits none.
            if !self.has_handoff && disk.first_fresh_block.take_if(|first| id >= *first).is_some() {
                (disk.voted_terms[epoch], disk.abandoned_terms[epoch]) = (term, term);
            }
        }
    }

    fn receive_certificate(&self, state: &mut State, node: usize, id: BlockId, is_commit: bool) {
        let (history, disk) = (&state.history, &mut state.nodes[node].disk);
        let block = history.get_block(id);
        if disk.is_stopped {
            return;
        }
        if !history.verify_block(self.rule, disk.generation, id) {
            self.receive_generation(history, disk, block.generation);
        } else if block.epoch == 0 || disk.heads[0] != ROOT {
            Self::raise_lock(history, disk, id);
            if is_commit {
                self.execute_block(history, disk, id);
            }
        }
    }
}

impl Model for GenerationModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (history, nodes) = (History::new(), Default::default());
        vec![State { history, nodes, recovery_count: 0, has_lost_commit: false }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for node in 0..HONEST_COUNT {
            let generations = 1..=state.history.get_newest_generation();
            actions.extend(
                generations.map(|generation| Action::ReceiveRecoveryProof { node, generation }),
            );
            for block in state.history.iter_block_ids() {
                if state.history.blocks.len() <= self.block_count {
                    let prepare =
                        |epoch| Action::Prepare { absent_node: node, epoch, parent: block };
                    actions.extend((0..self.get_epoch_count()).map(prepare));
                }
                if block != ROOT {
                    actions.push(Action::ReceivePrepareCertificate { node, block });
                    actions.push(match state.history.get_block(block).is_committed {
                        true => Action::ReceiveCommitCertificate { node, block },
                        false => Action::Commit { absent_node: node, block },
                    });
                }
            }
        }
        if state.recovery_count == self.recovery_count {
            return;
        }
        if self.has_backups && state.nodes[0].backup.is_none() {
            actions.push(Action::BackUp);
        }
        for first in ROLES {
            for second in ROLES {
                let assignments = ROLES.into_iter().map(|third| [first, second, third]);
                let has_quorum = |roles: &[Role; HONEST_COUNT]| {
                    roles.iter().filter(|role| **role == Role::Straggler).count() <= 1
                };
                actions.extend(assignments.filter(has_quorum).map(Action::Recover));
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Prepare { absent_node, epoch, parent } => {
                self.prepare_block(&mut state, absent_node, epoch, parent)?;
            }
            Action::Commit { absent_node, block } => {
                self.commit_block(&mut state, absent_node, block)?;
            }
            Action::ReceivePrepareCertificate { node, block } => {
                self.receive_certificate(&mut state, node, block, false);
            }
            Action::ReceiveCommitCertificate { node, block } => {
                self.receive_certificate(&mut state, node, block, true);
            }
            Action::ReceiveRecoveryProof { node, generation } => {
                self.receive_generation(&state.history, &mut state.nodes[node].disk, generation);
            }
            Action::BackUp => state.nodes.iter_mut().for_each(|node| node.backup = Some(node.disk)),
            Action::Recover(roles) => state = self.apply_plan(state, roles)?,
        }
        if state.recovery_count == self.recovery_count {
            state.nodes.iter_mut().for_each(|node| node.backup = None);
        }
        state.nodes.sort();
        Some(state).filter(|state| state != previous)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(LOSSLESS_PLAN_KEEPS_COMMITS, |_, state| {
                !state.has_lost_commit
            }),
            Property::<Self>::always(NO_CONFLICTING_COMMITS, |_, State { history, .. }| {
                (ROOT..=history.get_newest_generation()).all(|generation| {
                    history.iter_commits(generation).all(|first| {
                        !history
                            .iter_commits(generation)
                            .any(|second| history.has_conflict(first, second))
                    })
                })
            }),
            Property::<Self>::always(NO_DISCARDED_BLOCK, |_, State { history, nodes, .. }| {
                nodes.iter().all(|Node { disk, .. }| {
                    let tips = disk.locks.into_iter().chain(disk.heads);
                    let mut blocks = tips.flat_map(|id| history.iter_ancestors(id));
                    !blocks.any(|id| history.is_discarded(disk.generation, id))
                })
            }),
            Property::<Self>::always(NEWEST_GENERATION_RUNS, |_, State { history, nodes, .. }| {
                let newest = history.get_newest_generation();
                !nodes.iter().any(|node| node.disk.generation == newest && node.disk.is_stopped)
            }),
            Property::<Self>::sometimes("a straggler beyond the branch stops", |_, state| {
                state.nodes.iter().any(|node| node.disk.is_stopped)
            }),
            Property::<Self>::sometimes(
                "a straggler with a commit adopts a generation",
                |_, state| {
                    state.nodes.iter().any(|Node { disk, .. }| {
                        disk.generation != ROOT
                            && disk.first_fresh_block.is_some()
                            && disk.heads[0] != ROOT
                    })
                },
            ),
        ]
    }
}
