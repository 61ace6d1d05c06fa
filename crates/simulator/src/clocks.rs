//! The clocks of a simulated machine.

use std::time::Duration;

use handoff_consensus::ConsensusMessage;
use handoff_engine::{Input, Message, ReplicaInput};
use handoff_types::{ClockReading, decode, encode};

use crate::GENESIS_TIME_MS;

/// The uptime at the start of a run, which exceeds every negative skew.
const INITIAL_UPTIME_MS: u64 = 1 << 32;

#[derive(Clone, Copy, Default)]
pub struct ClockSkew {
    /// See [`crate::Fault::ClockSkew`].
    pub system_ms: i64,
    /// See [`crate::Fault::NetworkTimeSkew`]. It moves every clock that the node reads or receives.
    pub network_ms: i64,
}

impl ClockSkew {
    pub(crate) fn read_clocks(self, now: Duration) -> ClockReading {
        let uptime_ms = INITIAL_UPTIME_MS.saturating_add_signed(self.network_ms);
        let true_ms = GENESIS_TIME_MS + now.as_millis() as u64;
        ClockReading {
            uptime: now + Duration::from_millis(uptime_ms),
            system_ms: true_ms.saturating_add_signed(self.system_ms + self.network_ms),
        }
    }

    /// Adds `network_ms` to the clocks in `input`, if it is a pong.
    pub(crate) fn shift_report(self, mut input: Input) -> Input {
        if self.network_ms != 0
            && let Input::Replica(ReplicaInput::Message { bytes, .. }) = &mut input
            && let Ok(mut message) = decode::<Message>(bytes)
            && let Message::Consensus(ConsensusMessage::Pong { clock, .. }) = &mut message
        {
            clock.system_ms = clock.system_ms.saturating_add_signed(self.network_ms);
            clock.network_ms = clock.network_ms.saturating_add_signed(self.network_ms);
            *bytes = encode(&message).into();
        }
        input
    }
}
