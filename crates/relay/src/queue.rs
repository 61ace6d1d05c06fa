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
/// A flow gains its weight as credit in each turn, and an input costs this much.
const INPUT_COST: usize = 8;

/// Returns whether a message on [`Channel::Consensus`] is sent by a timer, and only measures or asks.
pub type IsPeriodic = fn(&[u8]) -> bool;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// The probes of routes, and their acknowledgements.
    Probe,
    Consensus,
    /// See [`IsPeriodic`]. A stalled chain sends more of these than of all other messages.
    Periodic,
    /// Messages on `keys` and `sync` are large, and remain useful when they are late.
    Background(Channel),
}

impl Class {
    pub fn classify_message(channel: Channel, message: &[u8], is_periodic: IsPeriodic) -> Self {
        match channel {
            Channel::Consensus if is_periodic(message) => Self::Periodic,
            Channel::Consensus => Self::Consensus,
            Channel::Keys | Channel::Sync => Self::Background(channel),
        }
    }

    pub fn get_weight(self) -> usize {
        match self {
            // An origin probes many routes at once, and repeats each probe that is acknowledged late.
            Self::Probe => 8 * INPUT_COST,
            Self::Consensus | Self::Background(_) => INPUT_COST,
            Self::Periodic => 1,
        }
    }
}

/// Inputs that keep their order, and share one turn in each round.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flow {
    /// Changes of the links, the members or the keyring.
    Control,
    /// The messages that this node sends.
    Outbound(Class),
    /// The packets of one origin on one link.
    Inbound { link: PublicKey, origin: PublicKey, class: Class, is_outdated: bool },
    /// Packets that are malformed, or whose link or origin is no member.
    Unattributed,
}

impl Flow {
    fn get_class(self) -> Option<Class> {
        match self {
            Self::Outbound(class) | Self::Inbound { class, .. } => Some(class),
            Self::Control | Self::Unattributed => None,
        }
    }

    fn get_weight(self) -> usize {
        self.get_class().map_or(INPUT_COST, Class::get_weight)
    }

    fn can_expire(self) -> bool {
        !matches!(self.get_class(), None | Some(Class::Background(_)))
    }
}

/// A deficit round-robin queue. The host limits its size.
pub struct FairQueue<T> {
    /// The inputs of each flow in `turns` with their arrival times, oldest first.
    inputs: BTreeMap<Flow, VecDeque<(T, Duration)>>,
    /// Each flow that has inputs, with its credit.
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
            self.turns.push_back((flow, flow.get_weight()));
            VecDeque::new()
        });
        inputs.push_back((input, now));
    }

    /// Returns the oldest unexpired input of the next flow that has one.
    pub fn pop_input(&mut self, now: Duration) -> Option<T> {
        while let Some((flow, credit)) = self.turns.pop_front() {
            if credit < INPUT_COST {
                self.turns.push_back((flow, credit + flow.get_weight()));
                continue;
            }
            let mut inputs = self.inputs.remove(&flow).expect("each flow in turns has inputs");
            let input = std::iter::from_fn(|| inputs.pop_front())
                .find(|(_, arrived_at)| !flow.can_expire() || now < *arrived_at + MAX_QUEUE_DELAY);
            if !inputs.is_empty() {
                self.inputs.insert(flow, inputs);
                self.turns.push_front((flow, credit - INPUT_COST));
            }
            if let Some((input, _)) = input {
                return Some(input);
            }
        }
        None
    }
}
