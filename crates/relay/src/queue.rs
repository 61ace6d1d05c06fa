//! The order in which a host passes its inputs to a router that is slower than their arrival.
//!
//! In arrival order, a backlog of messages would delay the probes until the routes time out. The
//! retries and the view changes that follow add more packets, so the backlog would never end.
//! Flows therefore take turns, and outdated inputs are dropped before they cost a signature.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use handoff_types::{Channel, PublicKey};

/// An input of a flow that can expire is dropped after waiting this long.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(1);
/// An origin probes many routes at once, and repeats each probe that is acknowledged late.
const PROBES_PER_TURN: usize = 8;

/// Inputs that keep their order, and share one turn in each round.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flow {
    /// Changes of the links, the members or the keyring.
    Control,
    /// The messages that this node sends.
    Outbound(Channel),
    /// The packets of one origin on one link. `channel` is `None` for probes and acknowledgements.
    Inbound { link: PublicKey, origin: PublicKey, channel: Option<Channel>, is_outdated: bool },
    /// Packets that are malformed, or whose link or origin is no member.
    Unattributed,
}

impl Flow {
    fn get_inputs_per_turn(self) -> usize {
        if matches!(self, Self::Inbound { channel: None, .. }) { PROBES_PER_TURN } else { 1 }
    }

    /// Messages on `keys` and `sync` are large, and remain useful when they are late.
    fn can_expire(self) -> bool {
        matches!(
            self,
            Self::Outbound(Channel::Consensus)
                | Self::Inbound { channel: None | Some(Channel::Consensus), .. }
        )
    }
}

/// A weighted round-robin queue. The host limits its size.
pub struct FairQueue<T> {
    /// The inputs of each flow in `turns` with their arrival times, oldest first.
    inputs: BTreeMap<Flow, VecDeque<(T, Duration)>>,
    /// Each flow that has inputs, with the number that its turn still covers.
    turns: VecDeque<(Flow, usize)>,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { inputs: BTreeMap::new(), turns: VecDeque::new() }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn push_input(&mut self, flow: Flow, input: T, now: Duration) {
        let inputs = self.inputs.entry(flow).or_insert_with(|| {
            self.turns.push_back((flow, flow.get_inputs_per_turn()));
            VecDeque::new()
        });
        inputs.push_back((input, now));
    }

    /// Returns the oldest unexpired input of the next flow that has one.
    pub fn pop_input(&mut self, now: Duration) -> Option<T> {
        while let Some((flow, remaining_count)) = self.turns.pop_front() {
            let mut inputs = self.inputs.remove(&flow).expect("each flow in turns has inputs");
            let input = std::iter::from_fn(|| inputs.pop_front())
                .find(|(_, arrived_at)| !flow.can_expire() || now < *arrived_at + MAX_QUEUE_DELAY);
            if !inputs.is_empty() {
                self.inputs.insert(flow, inputs);
                match remaining_count {
                    1 => self.turns.push_back((flow, flow.get_inputs_per_turn())),
                    _ => self.turns.push_front((flow, remaining_count - 1)),
                }
            }
            if let Some((input, _)) = input {
                return Some(input);
            }
        }
        None
    }
}
