//! One validator with two nodes and a remote signer. It merges records with the product's
//! `SafetyRecord::merge_promises`.
//!
//! The validator votes in three rounds, and a second vote in a round may be for another block. Either
//! node may get the lease at any time, and may be killed or lose its disk. The signer may be
//! restarted, and its record restored or replaced. The consensus model covers recoveries by a nonce, so
//! here a nonce gives a node the validator's highest round.

use handoff_types::{Round, SafetyRecord};
use stateright::{Model, Property};

pub const ONE_VOTE_PER_ROUND: &str = "the validator's votes rise in round";
const MAX_ROUND: u64 = 3;

/// The product's rules and assumptions, or those with one of them changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    Product,
    /// A new holder of the lease continues from the signer's record although no node has offered its own.
    NoOfferRequired,
    /// An offer still counts after a restart of the signer.
    DurableOffer,
    /// The signer notes an offer, but does not merge it.
    NoMerge,
    /// A node offers its record before it has recovered.
    OfferBeforeRecovery,
    /// The signer's record is restored while a replaced node runs and is unaware of its replacement.
    RestoreBesideReplacedNode,
}

#[derive(Clone, Copy, Debug)]
pub struct FailoverModel(pub Rule);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    last_voted_round: u64,
    /// Whether the node uses the validator's key, and whether that has recovered.
    has_key: bool,
    has_recovered: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; 2],
    holder: usize,
    signer_round: u64,
    is_record_current: bool,
    highest_signed_round: u64,
    has_repeated_round: bool,
    has_voted_without_nonce: bool,
    has_used_nonce: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The node's process may end between the signature and the sync of its own record.
    Vote {
        is_killed: bool,
    },
    Offer,
    TakeLease,
    LearnOfReplacement,
    RecoverWithNonce,
    Restart {
        loses_disk: bool,
    },
    RestartSigner {
        loses_record: bool,
    },
}

fn merge_rounds(own: u64, other: u64) -> u64 {
    let [mut own, other] = [own, other].map(|round| {
        let mut record = SafetyRecord::default();
        record.epochs[0].last_voted_round = Round(round);
        record
    });
    own.merge_promises(&other);
    own.epochs[0].last_voted_round.0
}

impl Model for FailoverModel {
    type State = State;
    type Action = (usize, Step);

    /// Node 0 has voted in round 1 before the signer's record was created.
    fn init_states(&self) -> Vec<State> {
        let primary = Node { last_voted_round: 1, has_key: true, has_recovered: true };
        vec![State {
            nodes: [primary, Node::default()],
            holder: 0,
            signer_round: 0,
            is_record_current: false,
            highest_signed_round: 1,
            has_repeated_round: false,
            has_voted_without_nonce: false,
            has_used_nonce: false,
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        let mut steps =
            vec![Step::Offer, Step::TakeLease, Step::LearnOfReplacement, Step::RecoverWithNonce];
        for flag in [false, true] {
            steps.push(Step::Vote { is_killed: flag });
            steps.push(Step::Restart { loses_disk: flag });
            steps.push(Step::RestartSigner { loses_record: flag });
        }
        actions.extend((0..2).flat_map(|index| steps.iter().map(move |step| (index, *step))));
    }

    fn next_state(&self, state: &State, (index, step): Self::Action) -> Option<State> {
        let (mut state, rule) = (state.clone(), self.0);
        let (mut node, is_holder) = (state.nodes[index], state.holder == index);
        match step {
            Step::Vote { is_killed } if node.has_recovered && is_holder => {
                let round = node.last_voted_round.max(state.signer_round) + 1;
                if round > MAX_ROUND {
                    return None;
                }
                state.signer_round = round;
                match is_killed {
                    // A signature leaves the node only after that sync.
                    true => node.has_recovered = false,
                    false => {
                        node.last_voted_round = round;
                        state.has_repeated_round |= round <= state.highest_signed_round;
                        state.highest_signed_round = state.highest_signed_round.max(round);
                        state.has_voted_without_nonce |= index == 1 && !state.has_used_nonce;
                    }
                }
            }
            Step::Offer
                if is_holder && (node.has_recovered || rule == Rule::OfferBeforeRecovery) =>
            {
                if rule != Rule::NoMerge {
                    state.signer_round = merge_rounds(state.signer_round, node.last_voted_round);
                }
                state.is_record_current = true;
            }
            Step::TakeLease => {
                (state.holder, node.has_key) = (index, true);
                node.last_voted_round = merge_rounds(node.last_voted_round, state.signer_round);
                node.has_recovered |= state.is_record_current || rule == Rule::NoOfferRequired;
            }
            Step::LearnOfReplacement if !is_holder => {
                (node.has_key, node.has_recovered) = (false, false)
            }
            Step::RecoverWithNonce if node.has_key && is_holder => {
                node.last_voted_round = node.last_voted_round.max(state.highest_signed_round);
                (node.has_recovered, state.has_used_nonce) = (true, true);
            }
            Step::Restart { loses_disk } => {
                (node.has_key, node.has_recovered) = (is_holder, false);
                node.last_voted_round *= u64::from(!loses_disk);
            }
            Step::RestartSigner { loses_record } => {
                let has_replaced_node = state.nodes[1 - state.holder].has_recovered;
                if loses_record && has_replaced_node && rule != Rule::RestoreBesideReplacedNode {
                    return None;
                }
                state.signer_round *= u64::from(!loses_record);
                state.is_record_current &= rule == Rule::DurableOffer;
            }
            _ => return None,
        }
        state.nodes[index] = node;
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_VOTE_PER_ROUND, |_, state| !state.has_repeated_round),
            Property::<Self>::sometimes("the standby votes without a nonce", |_, state| {
                state.has_voted_without_nonce
            }),
        ]
    }
}
