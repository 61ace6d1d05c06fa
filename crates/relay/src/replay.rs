//! The records by which a destination and a relay recognize replayed packets.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use handoff_types::PublicKey;

use crate::packet::{Body, Packet};

const WORD_COUNT: usize = 32;
/// A message that this many later ones have overtaken is dropped.
const WINDOW_SIZE: u64 = WORD_COUNT as u64 * 64;
/// Past this, every packet of a further pair counts as outdated.
const MAX_PAIR_COUNT: usize = 1 << 16;
/// Probes, acknowledgements and the messages of each channel keep their order on a route.
const STREAM_COUNT: usize = 5;

pub(crate) struct ReplayWindow {
    /// Random, so the messages that an earlier process received are invalid.
    pub session: u128,
    next_sequence: u64,
    /// A ring of one bit for each of the last [`WINDOW_SIZE`] sequence numbers.
    received: [u64; WORD_COUNT],
}

fn locate_bit(sequence: u64) -> (usize, u64) {
    ((sequence % WINDOW_SIZE / 64) as usize, 1 << (sequence % 64))
}

impl ReplayWindow {
    pub fn new(session: u128) -> Self {
        Self { session, next_sequence: 0, received: [0; WORD_COUNT] }
    }

    pub fn get_next_sequence(&self) -> u64 {
        self.next_sequence
    }

    fn get_start(&self) -> u64 {
        self.next_sequence.saturating_sub(WINDOW_SIZE)
    }

    fn is_missing(&self, sequence: u64) -> bool {
        let (index, mask) = locate_bit(sequence);
        sequence >= self.next_sequence
            || (sequence >= self.get_start() && self.received[index] & mask == 0)
    }

    /// Returns whether `sequence` is new.
    pub fn record_sequence(&mut self, sequence: u64) -> bool {
        if sequence == u64::MAX || !self.is_missing(sequence) {
            return false;
        }
        for skipped in (self.next_sequence..sequence).take(WINDOW_SIZE as usize) {
            let (index, mask) = locate_bit(skipped);
            self.received[index] &= !mask;
        }
        let (index, mask) = locate_bit(sequence);
        self.received[index] |= mask;
        self.next_sequence = self.next_sequence.max(sequence + 1);
        true
    }

    /// Checks the part of `sequences` that has not left the window.
    pub fn has_missing(&self, sequences: &Range<u64>) -> bool {
        (sequences.start.max(self.get_start())..sequences.end)
            .any(|sequence| self.is_missing(sequence))
    }
}

/// The highest verified sequence number of each stream, by origin and destination.
///
/// An outdated packet may be honest, as after a change of the route or of the origin's clock. So it
/// is not dropped, but has other budgets and another flow.
#[derive(Default)]
pub(crate) struct HighestSequences(BTreeMap<(PublicKey, PublicKey), [Option<u64>; STREAM_COUNT]>);

fn get_stream_index(packet: &Packet) -> usize {
    match packet.body {
        Body::Probe(_) => 0,
        Body::Acknowledgement(_) => 1,
        Body::Message { channel, .. } => 2 + channel as usize,
    }
}

impl HighestSequences {
    pub fn is_outdated(&self, origin: PublicKey, packet: &Packet) -> bool {
        match self.0.get(&(origin, packet.destination)) {
            Some(highest) => Some(packet.get_sequence()) <= highest[get_stream_index(packet)],
            None => self.0.len() >= MAX_PAIR_COUNT,
        }
    }

    /// The signatures of `packet` must be verified.
    pub fn record_packet(&mut self, origin: PublicKey, packet: &Packet) {
        if !self.is_outdated(origin, packet) {
            let highest = self.0.entry((origin, packet.destination)).or_default();
            highest[get_stream_index(packet)] = Some(packet.get_sequence());
        }
    }

    pub fn retain_members(&mut self, members: &BTreeSet<PublicKey>) {
        self.0.retain(|(origin, destination), _| {
            members.contains(origin) && members.contains(destination)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::{ReplayWindow, WINDOW_SIZE};

    #[test]
    fn each_sequence_is_accepted_once_in_any_order() {
        let mut window = ReplayWindow::new(0);
        let sequences = [2, 0, 2, 0, WINDOW_SIZE + 3, 1, WINDOW_SIZE + 2, 2, u64::MAX];
        let results = sequences.map(|sequence| window.record_sequence(sequence));
        assert_eq!(results, [true, true, false, false, true, false, true, false, false]);
        assert!(!window.has_missing(&(WINDOW_SIZE + 2..WINDOW_SIZE + 4)));
        assert!(window.has_missing(&(WINDOW_SIZE + 1..WINDOW_SIZE + 4)));
        assert!(window.has_missing(&(WINDOW_SIZE + 3..u64::MAX)));
        assert!(window.record_sequence(u64::MAX - 1));
    }
}
