//! When a signer moves to a newer generation. It never signs for an older one again.
//!
//! The first votes of a generation precede every proof of it. So a signer takes its node's word if the
//! generation discards none of its locks. Its record then stays whole, and a false generation gains a
//! compromised node nothing. Otherwise it needs a [`RecoveryProof`], and starts a new record at the
//! last epoch of that proof.

use std::time::{SystemTime, UNIX_EPOCH};

use handoff_types::{ChainId, Epoch, EpochKey, Lineage, RecoveryProof, SafetyRecord};

use crate::protocol::EpochStart;
use crate::record::TrustedEpoch;
use crate::service::{Refusal, State};

impl State {
    /// `starts` describe the node's live epochs. Returns whether `self.record.safety` was replaced.
    pub(crate) fn follow_lineage(
        &mut self,
        chain_id: ChainId,
        lineage: Lineage,
        proof: Option<&RecoveryProof>,
        starts: &[EpochStart],
    ) -> Result<bool, Refusal> {
        let (trusted, actual) = (self.record.generation_number, lineage.get_number());
        let (lineage, is_replaced) = if self.is_record_kept(&lineage, starts) {
            (lineage, false)
        } else {
            let (lineage, newest_epoch) = (proof
                .and_then(|proof| self.verify_recovery(chain_id, &lineage, proof)))
            .ok_or(Refusal::OtherHistory(Refusal::Generation { trusted, actual }.into()))?;
            let record = &mut self.record;
            record.safety = SafetyRecord { first_epoch: newest_epoch.epoch, ..Default::default() };
            (record.newest_epoch, record.previous_epoch) = (newest_epoch, None);
            (record.last_endorsement, record.last_checkpoint) = (None, None);
            self.started_epochs.clear();
            (lineage, true)
        };
        if lineage.get_number() > trusted {
            tracing::warn!(generation = lineage.get_number(), is_replaced, "adopted a generation");
            (self.record.covered_keys, self.is_record_current) = (Vec::new(), false);
        }
        self.record.generation_number = lineage.get_number();
        (self.record.generation_id, self.lineage) = (lineage.compute_id(), lineage);
        Ok(is_replaced)
    }

    /// Whether `lineage` descends from the record's generation, and keeps its locks and its handoffs.
    fn is_record_kept(&self, lineage: &Lineage, starts: &[EpochStart]) -> bool {
        let (record, newest) = (&self.record, &self.record.newest_epoch);
        let ancestor = lineage.truncate_to(record.generation_number);
        let locks = record.safety.epochs.iter().filter_map(|voting| voting.lock.as_ref());
        let is_newest_epoch_live = starts.iter().any(|start| {
            (start.epoch, Some(start.start_block_hash)) == (newest.epoch, newest.start_block_hash)
        });
        ancestor.compute_id() == record.generation_id
            && locks.map(|lock| lock.get_target()).all(|target| {
                lineage.find_generation(target.epoch, target.round)
                    == ancestor.find_generation(target.epoch, target.round)
            })
            && (lineage.list_generations_since(&ancestor).iter())
                .all(|generation| is_newest_epoch_live || newest.epoch <= generation.branch_epoch)
    }

    /// Returns the newer lineage that `proof` proves, and the epoch of its last handoff.
    fn verify_recovery(
        &self,
        chain_id: ChainId,
        lineage: &Lineage,
        proof: &RecoveryProof,
    ) -> Option<(Lineage, TrustedEpoch)> {
        let TrustedEpoch { epoch, group_key, .. } =
            self.find_trusted_key(proof.find_signing_epoch()?)?;
        let proven = proof.verify(lineage, EpochKey { chain_id, epoch, group_key })?;
        let newest_epoch = TrustedEpoch::from(&proof.handoffs.last()?.statement);
        (proven.get_number() > self.record.generation_number).then_some((proven, newest_epoch))
    }

    /// Returns `epoch` if it is the newest, or has retired within the trusting period.
    fn find_trusted_key(&self, epoch: Epoch) -> Option<TrustedEpoch> {
        if epoch >= self.record.newest_epoch.epoch {
            return self.record.find_epoch(epoch).cloned();
        }
        let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).ok()?.as_millis() as u64;
        let retired = self.file.retired_epochs.read_epoch(epoch)?;
        let retired_for_ms = now_ms.saturating_sub(retired.retired_at_ms);
        (retired_for_ms < self.trusting_period_ms).then_some(retired.trusted)
    }
}
