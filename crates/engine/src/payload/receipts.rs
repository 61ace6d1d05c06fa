//! The receipts that this node awaits from a single gateway, and which gateway it therefore uses.
//!
//! The inclusion bound would also reveal a stopped gateway, but it must allow for a leader's backlog.
//! A receipt takes only a local round trip. A false one leaves the segment to the inclusion bound.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use handoff_types::PublicKey;

/// A gateway with an overdue receipt is avoided for this long. A leader replaces a stopped one sooner.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(2);
/// A gateway confirms a segment on arrival, and has relayed it within this time.
const MAX_RELAY_DELAY: Duration = Duration::from_millis(50);

struct SentSegment {
    gateway: PublicKey,
    number: u32,
    sent_at: Duration,
    due_at: Duration,
}

struct LateGateway {
    overdue_at: Duration,
    /// Whether no receipt has arrived since.
    is_silent: bool,
}

#[derive(Default)]
pub(super) struct Receipts {
    /// The segments are in the order of their sending. The stream's credit bounds them.
    unconfirmed: VecDeque<SentSegment>,
    last_confirmed: Option<SentSegment>,
    next_number: u32,
    /// It has the gateways of the last [`AVOIDANCE_DURATION`] before its newest entry.
    late_gateways: BTreeMap<PublicKey, LateGateway>,
}

impl Receipts {
    fn find_late_gateway(&self, gateway: &PublicKey, now: Duration) -> Option<&LateGateway> {
        self.late_gateways.get(gateway).filter(|late| now < late.overdue_at + AVOIDANCE_DURATION)
    }

    /// Returns the first of `gateways` that is not avoided, or else the one that was late longest ago.
    /// Returns `None` if all are silent.
    pub fn select_gateway(&self, gateways: &[PublicKey], now: Duration) -> Option<PublicKey> {
        let gateways = gateways.iter().map(|key| (*key, self.find_late_gateway(key, now)));
        let responsive = gateways.filter(|(_, late)| late.is_none_or(|late| !late.is_silent));
        Some(responsive.min_by_key(|(_, late)| late.map(|late| late.overdue_at))?.0)
    }

    /// Returns the number that the segment's receipt must have. It is due after `timeout`, but at least
    /// `pause` after that gateway's last overdue one: if all gateways are slow, a resend of every
    /// segment would double the leader's load.
    pub fn add_segment(
        &mut self,
        gateway: PublicKey,
        (timeout, pause): (Duration, Duration),
        now: Duration,
    ) -> u32 {
        let number = self.next_number;
        self.next_number = number.wrapping_add(1);
        let pause_end = self.find_late_gateway(&gateway, now).map(|late| late.overdue_at + pause);
        let due_at = (now + timeout).max(pause_end.unwrap_or_default());
        self.unconfirmed.push_back(SentSegment { gateway, number, sent_at: now, due_at });
        number
    }

    pub fn record_receipt(&mut self, gateways: &[PublicKey], number: u32) {
        let is_confirmed =
            |sent: &SentSegment| sent.number == number && gateways.contains(&sent.gateway);
        if let Some(index) = self.unconfirmed.iter().position(is_confirmed) {
            self.last_confirmed = self.unconfirmed.remove(index);
        }
        for gateway in gateways {
            self.late_gateways.entry(*gateway).and_modify(|late| late.is_silent = false);
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.unconfirmed.front().map(|oldest| oldest.due_at)
    }

    /// If a receipt is overdue, forgets all segments of that gateway. Returns the time since which the
    /// items that it was sent may not have been relayed.
    pub fn take_overdue(&mut self, now: Duration) -> Option<Duration> {
        let SentSegment { gateway, sent_at, .. } =
            self.unconfirmed.pop_front_if(|oldest| oldest.due_at <= now)?;
        self.unconfirmed.retain(|sent| sent.gateway != gateway);
        self.late_gateways.retain(|_, late| now < late.overdue_at + AVOIDANCE_DURATION);
        self.late_gateways.insert(gateway, LateGateway { overdue_at: now, is_silent: true });
        let confirmed = self.last_confirmed.take_if(|sent| sent.gateway == gateway);
        let relayed_until = confirmed.map(|sent| sent.sent_at.saturating_sub(MAX_RELAY_DELAY));
        Some(relayed_until.map_or(sent_at, |time| time.min(sent_at)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GATEWAYS: [PublicKey; 2] = [PublicKey([1; 32]), PublicKey([2; 32])];
    const DELAYS: (Duration, Duration) = (get_time(50), get_time(400));

    const fn get_time(time_ms: u64) -> Duration {
        Duration::from_millis(time_ms)
    }

    #[test]
    fn a_missing_receipt_also_covers_the_last_segment_that_its_gateway_confirmed() {
        let (mut receipts, [first, second]) = (Receipts::default(), GATEWAYS);
        let numbers = [(first, 100), (first, 200), (first, 210), (second, 220)]
            .map(|(gateway, sent_ms)| receipts.add_segment(gateway, DELAYS, get_time(sent_ms)));
        receipts.record_receipt(&[first], numbers[0]);
        receipts.record_receipt(&[second], numbers[1]);
        let times = [249, 250, 269, 270].map(|now_ms| receipts.take_overdue(get_time(now_ms)));
        assert_eq!(times, [None, Some(get_time(50)), None, Some(get_time(220))]);
        assert_eq!(receipts.get_deadline(), None);
    }

    #[test]
    fn a_stream_leaves_each_silent_gateway_at_once_and_returns_after_2_s() {
        let mut receipts = Receipts::default();
        for (now_ms, expected) in
            [(0, Some(0)), (50, Some(1)), (100, None), (2049, None), (2050, Some(0))]
        {
            receipts.take_overdue(get_time(now_ms));
            let gateway = receipts.select_gateway(&GATEWAYS, get_time(now_ms));
            assert_eq!(gateway, expected.map(|index: usize| GATEWAYS[index]), "at {now_ms} ms");
            gateway.map(|gateway| receipts.add_segment(gateway, DELAYS, get_time(now_ms)));
        }
    }

    #[test]
    fn slow_gateways_keep_the_stream_and_each_causes_one_resend_in_a_pause() {
        let (mut receipts, mut resend_count) = (Receipts::default(), 0);
        for now_ms in (0..4000).step_by(10) {
            resend_count += receipts.take_overdue(get_time(now_ms)).iter().count();
            // These receipts are too late for their segments.
            receipts.record_receipt(&GATEWAYS, u32::MAX);
            let gateway = receipts.select_gateway(&GATEWAYS, get_time(now_ms));
            receipts.add_segment(gateway.expect("no gateway is silent"), DELAYS, get_time(now_ms));
        }
        assert_eq!(resend_count, 2 * 4000 / 400);
    }
}
