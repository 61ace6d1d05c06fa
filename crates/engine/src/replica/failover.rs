//! Continuing a validator from the record of its remote signer, after another host has run it.
//! `docs/protocol/safety.md` has the argument, under "Failover".

use handoff_signer::{ConsensusKeyHolder, Keyring};
use handoff_types::SafetyRecord;

use super::Replica;
use crate::Host;

pub struct Failover {
    pub keyring: Keyring,
    /// The record has every signature of its `covered_keys`, unless the signer's disk was restored.
    pub record: SafetyRecord,
    pub generation_number: u64,
    /// Whether a recovered node has offered its record to the signer's present process, which
    /// excludes such a restore.
    pub is_record_current: bool,
    /// Whether the signer runs on another machine.
    pub is_witness: bool,
}

impl Replica {
    pub(super) fn apply_failover(&mut self, failover: Failover, host: &mut dyn Host) {
        let Failover { keyring, mut record, generation_number, is_record_current, is_witness } =
            failover;
        // Only a nonce or a resumption shows that this node is not on a discarded history.
        let has_recovered = self.safety.has_recovered_any_key();
        self.set_safety_keys(&keyring);
        if generation_number == self.generations.lineage.get_number() {
            if !is_record_current && record.get_progress() < self.safety.get_record().get_progress()
            {
                record.covered_keys = None;
            } else if is_witness {
                self.resumption.record_witness();
            }
            self.safety.merge_record(&record);
            for live in self.epochs.iter_mut() {
                if let Some(voting) = record.get_voting_record(live.state.get_epoch()) {
                    live.consensus.inherit_record(voting, host.get_time().monotonic);
                }
            }
            if is_record_current && has_recovered {
                tracing::info!("recovered: continuing from the signer's record");
                self.safety.resume_from_record();
            }
        }
        self.set_keyring(keyring, host);
    }

    /// Lets a remote signer complete its record with this node's.
    pub(super) fn offer_record(&self) {
        if self.safety.has_recovered_all_keys()
            && let Some(keys) = self.keyring.0.first()
            && let ConsensusKeyHolder::Remote(signer) = keys.get_consensus_key()
        {
            signer.offer_record(self.generations.lineage.get_number(), self.safety.get_record());
        }
    }
}
