//! The recent handoffs that a light client has verified, with the keys that signed them.
//!
//! The verifier uses no retired key, so it cannot distinguish a fork before its epoch from
//! unsigned data. These records can. They only prove conflicts, and never make a proof acceptable.

mod forks;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::RangeInclusive;

use handoff_types::{
    Epoch, EpochKey, GenerationPreimage, GroupKey, Hash, SignedHandoff, hex_encoded,
};
use serde::{Deserialize, Serialize};

pub use self::forks::{Fork, Replacement};
use crate::{FormatVersion, TrustedEpoch, TrustedState, VerifyError};

const MAX_RECORD_COUNT: usize = 1000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct HandoffRecord {
    signer_key: GroupKey,
    #[serde(with = "hex_encoded")]
    handoff: SignedHandoff,
    /// See [`HandoffHistory::mark_anchor`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    min_conflict_timestamp_ms: Option<u64>,
    /// `generation_preimage` is absent in generation 0, and until a provider has served it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    generation_preimage: Option<GenerationPreimage>,
}

impl HandoffRecord {
    fn get_signer(&self) -> EpochKey {
        let statement = &self.handoff.statement;
        let epoch = Epoch(statement.epoch.0.saturating_sub(1));
        EpochKey { chain_id: statement.chain_id, epoch, group_key: self.signer_key }
    }

    fn can_conflict_at(&self, timestamp_ms: u64) -> bool {
        self.min_conflict_timestamp_ms.is_none_or(|min| timestamp_ms >= min)
    }
}

/// At most 1,000 consecutive handoffs, oldest first, that end at a trusted state's latest epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HandoffHistory {
    format_version: FormatVersion,
    records: Vec<HandoffRecord>,
}

impl HandoffHistory {
    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    /// Appends the consecutive `handoffs` after the latest epoch of `state`, which has verified them.
    pub fn append_handoffs(&mut self, state: &TrustedState, handoffs: &[SignedHandoff]) {
        let mut signer_key = state.get_latest().group_key;
        for handoff in handoffs {
            self.records.push(HandoffRecord {
                signer_key,
                handoff: handoff.clone(),
                min_conflict_timestamp_ms: None,
                generation_preimage: None,
            });
            signer_key = handoff.statement.group_key;
        }
        self.records.drain(..self.records.len().saturating_sub(MAX_RECORD_COUNT));
    }

    /// Stores each of the unverified `preimages` whose hash is in one of the handoffs.
    pub fn add_preimages(&mut self, preimages: &[GenerationPreimage]) {
        let by_hash: BTreeMap<_, _> =
            preimages.iter().map(|preimage| (preimage.compute_hash(), preimage)).collect();
        for record in &mut self.records {
            if let Some(&preimage) = by_hash.get(&record.handoff.statement.transcript_hash) {
                record.generation_preimage = Some(preimage.clone());
            }
        }
    }

    pub fn iter_preimages(&self) -> impl Iterator<Item = &GenerationPreimage> {
        self.records.iter().filter_map(|record| record.generation_preimage.as_ref())
    }

    /// Returns the epoch of the newest handoff, unless that has a preimage. The generation may then
    /// be higher than it appears: a provider can withhold a preimage, and release 0.5.0 stores none.
    pub fn find_missing_preimage(&self) -> Option<Epoch> {
        let last = self.records.last()?;
        last.generation_preimage.is_none().then_some(last.handoff.statement.epoch)
    }

    /// Records that a trusted hash has selected these handoffs. An older message of their generation
    /// is then no conflict, so that a trusted hash can resolve a fork.
    pub fn mark_anchor(&mut self) {
        let timestamp_ms = self.records.last().map(|last| last.handoff.statement.timestamp_ms);
        self.records.iter_mut().for_each(|record| record.min_conflict_timestamp_ms = timestamp_ms);
    }

    /// Removes the handoffs that enter an epoch after `epoch`.
    pub fn truncate_after(&mut self, epoch: Epoch) {
        self.records.retain(|record| record.handoff.statement.epoch <= epoch);
    }

    /// Returns the epoch and the statement hash of the newest handoff that leads to `state` and is
    /// missing, unless the history is full or begins at genesis.
    pub fn find_missing_handoff(&self, state: &TrustedState) -> Option<(Epoch, Hash)> {
        let latest = state.get_latest();
        let (epoch, hash) =
            self.records.first().map_or((latest.epoch, latest.statement_hash), |first| {
                (first.get_signer().epoch, first.handoff.statement.previous_hash)
            });
        (epoch > Epoch(0) && self.records.len() < MAX_RECORD_COUNT).then_some((epoch, hash))
    }

    /// Verifies and prepends the consecutive `handoffs` after `signer`, which must end at the
    /// [missing handoff](HandoffHistory::find_missing_handoff). Its hash authenticates them and `signer`.
    /// They count as [selected by a trusted hash](HandoffHistory::mark_anchor).
    pub fn prepend_handoffs(
        &mut self,
        state: &TrustedState,
        signer: TrustedEpoch,
        handoffs: &[SignedHandoff],
        thread_count: NonZeroUsize,
    ) -> Result<(), VerifyError> {
        let Some((_, hash)) = self.find_missing_handoff(state) else { return Ok(()) };
        let start = TrustedState { current: signer, next: None, ..state.clone() };
        if start.verify_consecutive_signatures(handoffs, thread_count)?.get_latest().statement_hash
            != hash
        {
            return Err(VerifyError::UnknownTrustedHash(hash));
        }
        let mut older = Self::default();
        older.append_handoffs(&start, handoffs);
        older.mark_anchor();
        self.records.splice(..0, older.records);
        self.records.drain(..self.records.len().saturating_sub(MAX_RECORD_COUNT));
        Ok(())
    }

    /// Keeps the handoffs that lead to `state` and are younger than its trusting period. The holders
    /// of an older signing key may have unbonded, so they must not be able to stop a client.
    pub fn retain_trusted(&mut self, state: &TrustedState, now_ms: u64) {
        let latest_index = self.records.iter().rposition(|record| {
            record.handoff.statement.compute_hash() == state.get_latest().statement_hash
        });
        self.records.truncate(latest_index.map_or(0, |index| index + 1));
        self.records.retain(|record| {
            now_ms < record.handoff.statement.timestamp_ms.saturating_add(state.trusting_period_ms)
        });
    }

    /// Returns whether one of the handoffs follows the statement, or genesis, that has `hash`.
    pub fn has_predecessor(&self, hash: Hash) -> bool {
        self.records.iter().any(|record| record.handoff.statement.previous_hash == hash)
    }

    /// Returns the epochs that the handoffs enter, unless there are none.
    pub fn get_epoch_range(&self) -> Option<RangeInclusive<Epoch>> {
        let [first, last] = [self.records.first()?, self.records.last()?];
        Some(first.handoff.statement.epoch..=last.handoff.statement.epoch)
    }
}
