//! Telling a backward jump of this node's system clock from the correction of a fast one.
//!
//! A validator that adopts a wrong backward jump refuses every block. While a jump is pending, the
//! node therefore asks the validators for their unfiltered clocks. If more than 1/3 of the stake has
//! reached its filtered time, an honest clock has, and the filter may keep that time.

use std::collections::BTreeMap;
use std::time::Duration;

use handoff_types::{MAX_BLOCK_AGE_MS, PublicKey, Threshold, ValidatorSet};

use crate::{Host, Message};

const QUERY_INTERVAL: Duration = Duration::from_secs(1);
const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct ClockCheck {
    next_query_at: Duration,
    /// When each validator last confirmed the filtered time.
    confirmed_at: BTreeMap<PublicKey, Duration>,
}

impl ClockCheck {
    pub fn query_validators(&mut self, validators: &ValidatorSet, host: &mut dyn Host) {
        let now = host.get_time().monotonic;
        self.confirmed_at.retain(|_, at| now < *at + CONFIRMATION_LIFETIME);
        if host.get_clock_jump_ms() < 0 && now >= self.next_query_at {
            self.next_query_at = now + QUERY_INTERVAL;
            Message::ClockQuery.send(&Vec::from_iter(validators.iter_identities()), host);
        }
    }

    /// `system_ms` confirms the filtered time if it is less than [`MAX_BLOCK_AGE_MS`] behind that time,
    /// and nearer to it than to this node's system clock.
    pub fn record_report(&mut self, validator: PublicKey, system_ms: u64, host: &dyn Host) {
        let now = host.get_time();
        let max_lag_ms = MAX_BLOCK_AGE_MS.min(host.get_clock_jump_ms().min(0).unsigned_abs() / 2);
        if now.wall_ms.saturating_sub(system_ms) < max_lag_ms {
            self.confirmed_at.insert(validator, now.monotonic);
        }
    }

    pub fn is_confirmed(&self, validators: &ValidatorSet) -> bool {
        let indices = self.confirmed_at.keys().filter_map(|key| validators.find_identity(key));
        validators.sum_stake(indices) >= validators.get_required_stake(Threshold::OneThird)
    }
}
