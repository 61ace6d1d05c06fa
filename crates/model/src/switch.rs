//! One overlapped switch, from the freeze until the leaver stops.
//!
//! Nodes 0 and 1 stay, node 2 leaves and node 3 joins. The fourth member of each set is Byzantine
//! and has signed everything, so two honest members complete any certificate or threshold signature.
//!
//! Each epoch's consensus is a committed log here. The consensus model justifies that, provided that
//! no validator signs with a record that omits its own signatures, which [`RECORD_COMPLETE`] checks.
//! A standby's takeover may replace any prepared block, including the switch and the boundary.
//! Node 0 restarts up to twice, with or without its disk. Nodes learn of commits at any time.

use stateright::{Model, Property};

pub const ONE_START: &str = "P1: all nodes start the new epoch with one key and one root";
pub const ONE_LOG: &str = "P2: all nodes execute the same block at each position";
pub const KEY_COMMITTED: &str = "P3: the old key endorses only the committed key that takes effect";
pub const RECORD_COMPLETE: &str = "no validator signs with a record that omits its signatures";
pub const TAIL_COMMITS: &str = "the leaver stops only after a continuing member has the boundary";

const OLD: usize = 0;
const NEW: usize = 1;
const MEMBERS: [[usize; 3]; 2] = [[0, 1, 2], [0, 1, 3]];
const RESTARTED: usize = 0;
const LEAVER: usize = 2;
const MAX_BLOCKS_BEFORE_SWITCH: usize = 2;
const NEW_BLOCK_COUNT: u8 = 2;

/// The product's rules, or the product's rules with one of them weakened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    Product,
    /// The new instance starts when the switch block is prepared.
    StartAtPrepareCertificate,
    /// A node executes the new epoch's blocks without waiting for the boundary.
    ExecuteBeforeBoundary,
    /// A validator endorses a transcript and its `Ready` when they are prepared.
    EndorseUncommitted,
    /// A member can be dropped after the transcript and its `Ready` have committed.
    DropAfterReady,
    /// The leaver stops once a continuing member has the switch block.
    StopAtSwitch,
    /// A nonce in the tail also recovers the new epoch.
    TailNonceRecoversBoth,
    /// Any nonce marks the records of both epochs as complete, for the next restart.
    SharedCompleteFlag,
    /// A vote in the new epoch overwrites the record of the old one.
    SingleRecord,
    /// A node that knows of a committed takeover in the tail starts the new instance from it.
    RootAtTakeover,
    /// A node ends the tail when a takeover of the tail is prepared.
    TakeoverEndsTail,
}

pub struct SwitchModel {
    pub rule: Rule,
    /// The number of blocks from the switch block to the boundary, which is 0 after a legacy switch.
    pub tail_length: u8,
    pub restart_count: u8,
    /// Without competition, there is one transcript and no member is dropped.
    pub has_competing_keys: bool,
    /// Whether a standby may take over once in the old epoch.
    pub has_takeover: bool,
}

/// Each DKG session has two valid transcripts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Key {
    session: u8,
    candidate: u8,
}

impl Key {
    fn get_mask(self) -> u8 {
        1 << (2 * self.session + self.candidate)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Payload {
    Transfers,
    /// A standby's block in the last round of a term. It takes a height like any other block.
    Takeover,
    /// Drops a member of the frozen set, which starts a new DKG session.
    DropMember,
    TranscriptAndReady(Key),
    Switch(Key),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    /// The number of blocks of each epoch that the node knows to be committed.
    heights: [u8; 2],
    /// The key of the new instance, and the height of its root.
    start: Option<(Key, u8)>,
    /// The number of old blocks that the node executed before the first new block.
    first_new_position: Option<u8>,
}

/// The signer of node 0 in one epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Signer {
    is_recovering: bool,
    /// A durable mark that forbids resuming without a nonce.
    requires_nonce: bool,
    has_signed: bool,
    /// Whether a signature is missing from the record, and no nonce has committed in this epoch since.
    has_lost_signatures: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    old_log: Vec<Payload>,
    /// A prepared child of the old log, which may yet be replaced.
    prepared: Option<Payload>,
    new_height: u8,
    nodes: [Node; 4],
    /// The keys that each outgoing node has endorsed.
    endorsements: [u8; 3],
    signers: [Signer; 2],
    /// For each epoch, the lowest height of a block that was proposed after the last restart.
    fresh_heights: [u8; 2],
    restart_count: u8,
    has_signed_unsafely: bool,
    has_leaver_stopped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Prepare(Payload),
    /// Node 0 signs a message that may never become part of a certificate.
    Sign {
        epoch: usize,
    },
    Commit {
        epoch: usize,
    },
    LearnCommit {
        node: usize,
        epoch: usize,
    },
    StartInstance {
        node: usize,
        key: Key,
        root: u8,
    },
    ExecuteNewBlock {
        node: usize,
    },
    Endorse {
        node: usize,
        key: Key,
    },
    Restart {
        loses_disk: bool,
    },
    /// The highest block of `epoch` that node 0 knows to be committed contains its nonce.
    CommitNonce {
        epoch: usize,
    },
    Resume {
        epoch: usize,
    },
    StopLeaver,
}

fn find_switch(log: impl IntoIterator<Item = Payload>) -> Option<(Key, u8)> {
    log.into_iter().zip(1..).find_map(|(payload, height)| match payload {
        Payload::Switch(key) => Some((key, height)),
        _ => None,
    })
}

impl State {
    fn get_known_log(&self, node: usize) -> &[Payload] {
        &self.old_log[..usize::from(self.nodes[node].heights[OLD])]
    }

    fn get_switch(&self) -> Option<(Key, u8)> {
        find_switch(self.old_log.iter().copied())
    }

    fn get_heights(&self) -> [u8; 2] {
        [self.old_log.len() as u8, self.new_height]
    }

    fn is_running(&self, node: usize) -> bool {
        node != LEAVER || !self.has_leaver_stopped
    }

    fn can_sign(&self, node: usize, epoch: usize) -> bool {
        self.is_running(node)
            && (epoch == OLD || self.nodes[node].start.is_some())
            && (node != RESTARTED || !self.signers[epoch].is_recovering)
    }

    /// Node 0 counts only after an [`Action::Sign`] step.
    fn has_quorum(&self, epoch: usize) -> bool {
        let is_voter = |node: &usize| {
            self.can_sign(*node, epoch) && (*node != RESTARTED || self.signers[epoch].has_signed)
        };
        MEMBERS[epoch].into_iter().filter(is_voter).count() >= 2
    }
}

impl SwitchModel {
    /// Returns the DKG session after `log`, and its key if one has committed.
    fn execute_log(&self, log: impl IntoIterator<Item = Payload>) -> (u8, Option<Key>) {
        log.into_iter().fold((0, None), |(session, committed), payload| match payload {
            Payload::DropMember if committed.is_none() || self.rule == Rule::DropAfterReady => {
                (session + 1, None)
            }
            Payload::TranscriptAndReady(key) if key.session == session => {
                (session, committed.or(Some(key)))
            }
            _ => (session, committed),
        })
    }

    fn get_boundary(&self, state: &State) -> Option<u8> {
        state.get_switch().map(|(_, height)| height + self.tail_length)
    }

    fn list_payloads(&self, state: &State) -> Vec<Payload> {
        let has_taken_over = state.old_log.contains(&Payload::Takeover);
        let takeover = (self.has_takeover && !has_taken_over).then_some(Payload::Takeover);
        if let Some(boundary) = self.get_boundary(state) {
            let payloads = takeover.into_iter().chain([Payload::Transfers]);
            return payloads.filter(|_| state.get_heights()[OLD] < boundary).collect();
        }
        let keys = [0, 1]
            .into_iter()
            .flat_map(|session| [0, 1].map(|candidate| Key { session, candidate }));
        let is_endorsed = |key: &Key| {
            state.endorsements.iter().filter(|mask| *mask & key.get_mask() != 0).count() >= 2
        };
        let mut payloads: Vec<_> = keys.clone().filter(is_endorsed).map(Payload::Switch).collect();
        payloads.extend(takeover);
        let command_count = state.old_log.len() - usize::from(has_taken_over);
        if !self.has_competing_keys {
            let transcript = Payload::TranscriptAndReady(Key { session: 0, candidate: 0 });
            payloads.extend((command_count == 0).then_some(transcript));
        } else if command_count < MAX_BLOCKS_BEFORE_SWITCH {
            let (session, _) = self.execute_log(state.old_log.iter().copied());
            payloads.push(Payload::DropMember);
            payloads
                .extend(keys.filter(|key| key.session <= session).map(Payload::TranscriptAndReady));
        }
        payloads
    }

    fn push_node_actions(&self, state: &State, node: usize, actions: &mut Vec<Action>) {
        let Node { heights, start, first_new_position } = state.nodes[node];
        let log = state.get_known_log(node);
        let iter_log = |reads_prepared: bool| {
            let is_current = log.len() == state.old_log.len();
            log.iter().copied().chain(state.prepared.filter(|_| reads_prepared && is_current))
        };
        // The leaver's later commits enable no step, so they are omitted.
        if heights[OLD] < state.get_heights()[OLD]
            && (node != LEAVER || state.get_switch().is_none())
        {
            actions.push(Action::LearnCommit { node, epoch: OLD });
        }
        if MEMBERS[OLD].contains(&node) {
            let (_, key) = self.execute_log(iter_log(self.rule == Rule::EndorseUncommitted));
            actions.extend(key.map(|key| Action::Endorse { node, key }));
        }
        if node == LEAVER {
            return;
        }
        if start.is_none() {
            let switch = find_switch(iter_log(self.rule == Rule::StartAtPrepareCertificate));
            let takeover_index = log.iter().position(|payload| *payload == Payload::Takeover);
            let takeover_index = takeover_index.filter(|_| self.rule == Rule::RootAtTakeover);
            let min_root = takeover_index.map_or(0, |index| index as u8 + 1);
            actions.extend(switch.map(|(key, root)| Action::StartInstance {
                node,
                key,
                root: root.max(min_root),
            }));
        } else if heights[NEW] < state.new_height {
            actions.push(Action::LearnCommit { node, epoch: NEW });
        }
        let has_boundary = start.is_some_and(|(_, root)| heights[OLD] == root + self.tail_length);
        let can_execute = has_boundary
            || self.rule == Rule::ExecuteBeforeBoundary
            || self.rule == Rule::TakeoverEndsTail && state.prepared == Some(Payload::Takeover);
        if can_execute && heights[NEW] > 0 && first_new_position.is_none() {
            actions.push(Action::ExecuteNewBlock { node });
        }
    }

    fn push_signer_actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.restart_count < self.restart_count {
            actions.extend([false, true].map(|loses_disk| Action::Restart { loses_disk }));
        }
        for (epoch, signer) in state.signers.iter().enumerate() {
            if state.can_sign(RESTARTED, epoch) {
                actions.push(Action::Sign { epoch });
            }
            if signer.is_recovering && !signer.requires_nonce {
                actions.push(Action::Resume { epoch });
            }
            if signer.is_recovering
                && state.nodes[RESTARTED].heights[epoch] >= state.fresh_heights[epoch]
            {
                actions.push(Action::CommitNonce { epoch });
            }
        }
    }

    fn restart_node(state: &mut State, loses_disk: bool) {
        state.restart_count += 1;
        // Any later block may contain the nonce. That includes a prepared one, which over-approximates.
        state.fresh_heights = state.get_heights().map(|height| height + 1);
        // The log of commits is not synced, so even an intact disk may have forgotten the switch.
        state.nodes[RESTARTED] = Node::default();
        for signer in &mut state.signers {
            signer.is_recovering = true;
            signer.requires_nonce |= loses_disk;
            signer.has_lost_signatures |= loses_disk && signer.has_signed;
        }
    }

    fn commit_nonce(&self, state: &mut State, epoch: usize) {
        let height = state.nodes[RESTARTED].heights[OLD];
        let is_in_tail = state.get_switch().is_some_and(|(_, root)| height > root);
        let recovers_both =
            epoch == OLD && (!is_in_tail || self.rule == Rule::TailNonceRecoversBoth);
        state.signers[epoch].has_lost_signatures = false;
        for (index, signer) in state.signers.iter_mut().enumerate() {
            let is_recovered = index == epoch || recovers_both;
            signer.is_recovering &= !is_recovered;
            signer.requires_nonce &= !is_recovered && self.rule != Rule::SharedCompleteFlag;
        }
    }

    /// Returns whether a continuing member has committed the old epoch up to `height`.
    fn is_known_to_continuing_member(state: &State, height: Option<u8>) -> bool {
        height.is_some_and(|height| state.nodes[1].heights[OLD] >= height)
    }
}

impl Model for SwitchModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.has_quorum(OLD) {
            actions.extend(self.list_payloads(state).into_iter().map(Action::Prepare));
            actions.extend(state.prepared.map(|_| Action::Commit { epoch: OLD }));
        }
        if state.has_quorum(NEW) && state.new_height < NEW_BLOCK_COUNT {
            actions.push(Action::Commit { epoch: NEW });
        }
        for node in (0..state.nodes.len()).filter(|node| state.is_running(*node)) {
            self.push_node_actions(state, node, actions);
        }
        self.push_signer_actions(state, actions);
        let stop_height = match self.rule {
            Rule::StopAtSwitch => state.get_switch().map(|(_, root)| root),
            _ => self.get_boundary(state),
        };
        if Self::is_known_to_continuing_member(state, stop_height) {
            actions.push(Action::StopLeaver);
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Prepare(payload) => state.prepared = Some(payload),
            Action::Sign { epoch } => {
                state.has_signed_unsafely |= state.signers[epoch].has_lost_signatures;
                state.signers[epoch].has_signed = true;
                if self.rule == Rule::SingleRecord && epoch == NEW {
                    state.signers[OLD].has_lost_signatures |= state.signers[OLD].has_signed;
                }
            }
            Action::Commit { epoch: OLD } => state.old_log.extend(state.prepared.take()),
            Action::Commit { .. } => state.new_height += 1,
            Action::LearnCommit { node, epoch } => state.nodes[node].heights[epoch] += 1,
            Action::StartInstance { node, key, root } => {
                state.nodes[node].start = Some((key, root))
            }
            Action::ExecuteNewBlock { node } => {
                state.nodes[node].first_new_position = Some(state.nodes[node].heights[OLD]);
            }
            Action::Endorse { node, key } => state.endorsements[node] |= key.get_mask(),
            Action::Restart { loses_disk } => Self::restart_node(&mut state, loses_disk),
            Action::CommitNonce { epoch } => self.commit_nonce(&mut state, epoch),
            Action::Resume { epoch } => state.signers[epoch].is_recovering = false,
            Action::StopLeaver => state.has_leaver_stopped = true,
        }
        // No rule reads the endorsements once the switch has committed, nor the fresh height
        // of a recovered epoch, so such states are merged.
        if state.get_switch().is_some() {
            let union = state.endorsements.iter().fold(0, |union, mask| union | mask);
            state.endorsements = [union; 3];
        }
        for (signer, height) in state.signers.iter().zip(&mut state.fresh_heights) {
            *height = if signer.is_recovering { *height } else { 0 };
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(ONE_START, |_, state| {
                let mut starts = state.nodes.iter().filter_map(|node| node.start);
                starts.next().is_none_or(|first| starts.all(|start| start == first))
            }),
            Property::<Self>::always(ONE_LOG, |model, state| {
                let mut positions = state.nodes.iter().filter_map(|node| node.first_new_position);
                positions.all(|position| Some(position) == model.get_boundary(state))
            }),
            Property::<Self>::always(KEY_COMMITTED, |model, state| {
                let (_, key) = model.execute_log(state.old_log.iter().copied());
                state
                    .endorsements
                    .iter()
                    .all(|mask| *mask == 0 || Some(*mask) == key.map(Key::get_mask))
                    && state
                        .nodes
                        .iter()
                        .filter_map(|node| node.start)
                        .all(|start| Some(start.0) == key)
            }),
            Property::<Self>::always(RECORD_COMPLETE, |_, state| !state.has_signed_unsafely),
            Property::<Self>::always(TAIL_COMMITS, |model, state| {
                !state.has_leaver_stopped
                    || Self::is_known_to_continuing_member(state, model.get_boundary(state))
            }),
        ];
        if self.has_competing_keys {
            properties.push(Property::<Self>::sometimes("a switch follows a drop", |_, state| {
                state.has_leaver_stopped
                    && state.get_switch().is_some_and(|(key, _)| key.session == 1)
            }));
        }
        if self.tail_length > 0 {
            properties.push(Property::<Self>::sometimes(
                "both epochs commit at once",
                |model, state| {
                    state.new_height > 0
                        && Some(state.get_heights()[OLD]) < model.get_boundary(state)
                },
            ));
        }
        if self.has_takeover {
            let name = "a standby takes over the tail after the new epoch has committed";
            properties.push(Property::<Self>::sometimes(name, |_, state| {
                state.new_height > 0 && state.prepared == Some(Payload::Takeover)
            }));
        }
        if self.tail_length > 0 && self.restart_count > 0 {
            properties.push(Property::<Self>::sometimes(
                "only the tail is recovered",
                |_, state| {
                    let [old, new] = state.signers;
                    !old.is_recovering && new.has_lost_signatures
                },
            ));
        }
        properties
    }
}
