//! Carrying the clocks in the pongs of consensus, and giving them to [`NetworkClock`].

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use handoff_consensus::ConsensusMessage;
use handoff_types::{
    ChainTime, ClockSample, ClockStatus, Epoch, NetworkClock, PublicKey, SetClocks, Time,
    ValidatorIndex, ValidatorSet,
};

use crate::Host;
use crate::penalties::Sender;

/// A pong for an older ping is too imprecise to matter. These take several seconds to send.
const MAX_RECORDED_PINGS: usize = 64;

#[derive(Default)]
pub(super) struct NetworkTime {
    clock: NetworkClock,
    status: ClockStatus,
    /// The epoch and the id of each recent ping, with the uptime at which it left, oldest first.
    pings: VecDeque<((Epoch, u64), Duration)>,
    /// The newest sample of each connected validator.
    samples: BTreeMap<PublicKey, ClockSample>,
}

impl NetworkTime {
    /// Returns the time with network time as `wall_ms`.
    pub fn get_time(&self, host: &dyn Host) -> Time {
        host.get_network_time(self.clock.get_offset_ms())
    }

    pub fn get_status(&self) -> ClockStatus {
        self.status
    }

    /// Records when a ping leaves, and writes this node's clocks into a pong.
    pub fn stamp_message(&mut self, message: &mut ConsensusMessage, host: &dyn Host) {
        match message {
            ConsensusMessage::Ping { epoch, id, .. } => {
                if self.pings.len() == MAX_RECORDED_PINGS {
                    self.pings.pop_front();
                }
                self.pings.push_back(((*epoch, *id), host.read_clocks().uptime));
            }
            ConsensusMessage::Pong { clock, .. } => {
                *clock = self.clock.create_report(host.read_clocks())
            }
            _ => {}
        }
    }

    pub fn record_message(&mut self, sender: &Sender, message: &ConsensusMessage, host: &dyn Host) {
        if let ConsensusMessage::Pong { epoch, id, clock, .. } = message
            && sender.is_validator()
            && let Some((_, sent_at)) = self.pings.iter().find(|(ping, _)| *ping == (*epoch, *id))
        {
            let sample = ClockSample::new(*clock, *sent_at, host.read_clocks().uptime);
            self.samples.insert(sender.identity, sample);
        }
    }

    /// Removes the samples of former members, and of disconnected ones, which can report no correction.
    pub fn remove_stale_samples(&mut self, validators: &ValidatorSet, host: &dyn Host) {
        self.samples.retain(|identity, _| {
            validators.find_identity(identity).is_some() && host.is_connected(identity)
        });
    }

    pub fn update_time(
        &mut self,
        validators: &ValidatorSet,
        own_index: Option<ValidatorIndex>,
        chain_time: ChainTime,
        host: &dyn Host,
    ) {
        let set = own_index.map(|own_index| {
            let samples = self.samples.iter().filter_map(|(identity, sample)| {
                let index =
                    validators.find_identity(identity).filter(|index| *index != own_index)?;
                Some((validators.sum_stake([index]), *sample))
            });
            SetClocks {
                total_stake: validators.get_total_stake(),
                own_stake: validators.sum_stake([own_index]),
                samples: samples.collect(),
            }
        });
        self.status = self.clock.update_time(host.read_clocks(), chain_time, set.as_ref());
    }
}
