//! The segments that this node has sent through a single gateway, until that gateway confirms them.
//!
//! The inclusion bound would also reveal a stopped gateway, but it must allow for a leader's backlog.
//! A receipt takes only a local round trip. A false one leaves the segment to the inclusion bound.

use std::collections::VecDeque;
use std::time::Duration;

use handoff_mempool::Segment;
use handoff_types::PublicKey;

struct UnconfirmedSegment {
    gateway: PublicKey,
    number: u32,
    due_at: Duration,
    segment: Segment,
}

#[derive(Default)]
pub(super) struct Receipts {
    /// The segments are in the order of their sending. The stream's credit bounds them.
    unconfirmed: VecDeque<UnconfirmedSegment>,
    next_number: u32,
    /// If all gateways are slow, a resend of every segment would double the leader's load.
    next_resend_at: Duration,
}

impl Receipts {
    /// Returns the number that the receipt for `segment` must have.
    pub fn add_segment(&mut self, gateway: PublicKey, segment: Segment, due_at: Duration) -> u32 {
        let number = self.next_number;
        self.next_number = number.wrapping_add(1);
        self.unconfirmed.push_back(UnconfirmedSegment { gateway, number, due_at, segment });
        number
    }

    pub fn record_receipt(&mut self, gateways: &[PublicKey], number: u32) {
        self.unconfirmed.retain(|sent| sent.number != number || !gateways.contains(&sent.gateway));
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.unconfirmed.front().map(|oldest| oldest.due_at.max(self.next_resend_at))
    }

    /// If a receipt is overdue, removes all segments of that gateway, and returns no more for `pause`.
    pub fn take_overdue(&mut self, pause: Duration, now: Duration) -> Vec<Segment> {
        if self.get_deadline().is_none_or(|deadline| now < deadline) {
            return Vec::new();
        }
        self.next_resend_at = now + pause;
        let gateway = self.unconfirmed[0].gateway;
        let overdue: VecDeque<_>;
        (overdue, self.unconfirmed) =
            self.unconfirmed.drain(..).partition(|sent| sent.gateway == gateway);
        overdue.into_iter().map(|sent| sent.segment).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_segments_without_a_receipt_from_their_gateway_are_resent_and_at_a_limited_rate() {
        let (mut receipts, get_time) = (Receipts::default(), Duration::from_millis);
        let [first, second] = [1, 2].map(|byte| PublicKey([byte; 32]));
        let numbers =
            [(first, 50), (first, 60), (first, 70), (second, 80)].map(|(gateway, due_ms)| {
                receipts.add_segment(gateway, Segment::default(), get_time(due_ms))
            });
        receipts.record_receipt(&[first], numbers[0]);
        receipts.record_receipt(&[second], numbers[1]);
        let counts = [59, 60, 259, 260]
            .map(|now_ms| receipts.take_overdue(get_time(200), get_time(now_ms)).len());
        assert_eq!((counts, receipts.get_deadline()), ([0, 2, 0, 1], None));
    }
}
