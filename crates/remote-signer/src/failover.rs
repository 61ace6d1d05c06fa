//! What the signer's record contributes to a change of the active node.
//!
//! The record lacks what the keys signed before it was created or restored. So once a standby exists,
//! the active node *offers* its own record after its recovery, and the signer merges the two. From
//! then on the signer's record covers every signature, and a new holder of the lease continues from it.

use std::io;
use std::time::SystemTime;

use handoff_types::{ChainId, Epoch, Hash, SafetyRecord, VoteDomains, VotingRecord};

use crate::SigningService;
use crate::protocol::{Lease, NodeRole};
use crate::service::{Refusal, State};

impl SigningService {
    pub(crate) fn get_lease_number(&self) -> u64 {
        self.state.lock().record.lease_number
    }

    /// Describes the lease of a node that has just been given it, or has kept it.
    pub fn grant_lease(&self, role: NodeRole, is_new_holder: bool) -> io::Result<Lease> {
        let state = &mut *self.state.lock();
        let record = &mut state.record;
        if is_new_holder && role != (NodeRole::Active { lease_number: record.lease_number }) {
            // The clock keeps the numbers rising across a replacement of the record.
            let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
            record.lease_number = now_ms.max(record.lease_number + 1);
            record.has_standby |= role == NodeRole::Standby;
            state.file.write_record(record)?;
        }
        let covered_keys = Some(record.covered_keys.clone());
        Ok(Lease {
            number: record.lease_number,
            generation_number: record.generation_number,
            record: (record.has_standby)
                .then(|| SafetyRecord { covered_keys, ..record.safety.clone() }),
            is_record_current: state.is_record_current,
        })
    }

    /// Records that a second node has run, after which no node's own record is complete by itself.
    pub fn record_standby(&self) -> io::Result<()> {
        let state = &mut *self.state.lock();
        state.record.has_standby = true;
        state.file.write_record(&state.record)
    }
}

impl State {
    /// Adds the promises of `offered` to `self.record.safety`. That only forbids further signatures,
    /// so the node's word suffices, except for a lock, which the signer would later not verify again.
    pub(crate) fn merge_offered_record(
        &mut self,
        chain_id: ChainId,
        generation_number: u64,
        mut offered: SafetyRecord,
    ) -> Result<(), Refusal> {
        let trusted = self.record.generation_number;
        if generation_number != trusted {
            return Err(Refusal::Generation { trusted, actual: generation_number });
        }
        let first_started = self.started_epochs.keys().next().copied();
        let first_started = first_started.ok_or_else(|| self.refuse_epoch(offered.first_epoch))?;
        offered.forget_epochs_before(first_started);
        let first_epoch = offered.first_epoch;
        self.get_epoch(first_epoch)?;
        for (voting, epoch) in offered.epochs.iter_mut().zip([first_epoch, first_epoch.next()]) {
            if *voting != VotingRecord::default() {
                self.verify_offered_lock(chain_id, epoch, voting)?;
            }
            // An unverified hash must not become an anchor.
            voting.last_voted_hash = Hash::default();
        }
        self.record.safety.merge_promises(&offered);
        let covered_keys = offered.covered_keys.unwrap_or_default();
        self.record.covered_keys =
            self.list_exported_identities().filter(|key| covered_keys.contains(key)).collect();
        self.is_record_current = true;
        Ok(())
    }

    fn verify_offered_lock(
        &self,
        chain_id: ChainId,
        epoch: Epoch,
        voting: &VotingRecord,
    ) -> Result<(), Refusal> {
        let start = self.started_epochs.get(&epoch).ok_or_else(|| self.refuse_epoch(epoch))?;
        let Some(lock) = &voting.lock else { return Ok(()) };
        if lock.get_target().epoch != epoch {
            return Err(self.refuse_epoch(lock.get_target().epoch));
        }
        let statement_hash = self.get_epoch(epoch)?.statement_hash;
        let domains = VoteDomains::new(
            chain_id,
            epoch,
            statement_hash,
            start.protocol_version,
            &self.lineage,
        );
        Ok(lock.verify(&domains, &start.validators)?)
    }
}
