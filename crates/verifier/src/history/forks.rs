//! Finds where another history leaves the trusted one, and orders the two by generation.
//!
//! A history has the highest generation that one of its handoffs proves. The first handoffs that
//! differ do not suffice, because a later recovery can continue a history that an earlier one discarded.
//! A handoff proves its generation only from that generation's `first_trusted_epoch` on: the discarded
//! history can have the same key for an earlier epoch, and anyone can replay what that key signed.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use handoff_types::{Generation, GenerationPreimage, Hash, SignedCheckpoint, SignedHandoff};
use serde::{Deserialize, Serialize};

use super::{HandoffHistory, HandoffRecord};
use crate::{Evidence, TrustedState};

/// A history that has another valid handoff for an epoch of the trusted one.
#[derive(Clone, Debug)]
pub struct Fork {
    pub evidence: Evidence,
    /// The common handoffs, and then the fork's up to the first of its highest generation.
    pub history: HandoffHistory,
}

/// A recovery that has replaced the trusted history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "a recovery has replaced the trusted history with generation {generation}, and the entries from \
     position {log_size} on may be lost. Confirm it with the chain's operators, start a new state \
     from genesis and their trusted hash, and verify those entries again"
)]
pub struct Replacement {
    /// The number of the recovered history's generation.
    pub generation: u64,
    /// Both histories have the same entries below this position.
    pub log_size: u64,
}

impl HandoffHistory {
    fn iter_generations(&self) -> impl Iterator<Item = &Generation> {
        self.iter_preimages().map(|preimage| &preimage.generation)
    }

    /// Returns the highest generation that the handoffs prove, unless that is generation 0.
    pub fn find_newest_generation(&self) -> Option<&Generation> {
        let proven = self.records.iter().filter_map(|record| {
            find_proven_generation(&record.handoff, record.generation_preimage.as_ref()?)
        });
        proven.max_by_key(|generation| generation.number)
    }

    /// Returns the highest generation number that the handoffs prove, or 0.
    pub fn get_generation_number(&self) -> u64 {
        self.find_newest_generation().map_or(0, |generation| generation.number)
    }

    /// Returns how many entries this history shares with generation `number`. That is `u64::MAX` unless
    /// the handoffs prove a higher generation, and 0 if `number` is no ancestor of the newest one.
    ///
    /// The result is `None` if a generation between the two is neither here nor among the unverified
    /// `ancestors`, which count only if their id is the `parent_id` of a proven generation.
    pub fn find_shared_log_size(&self, number: u64, ancestors: &[Generation]) -> Option<u64> {
        let newest = self.find_newest_generation().filter(|newest| newest.number > number);
        let Some(mut generation) = newest else { return Some(u64::MAX) };
        let known = self.iter_generations().chain(ancestors);
        let by_id = BTreeMap::from_iter(known.map(|known| (known.compute_id(), known)));
        let mut log_size = u64::MAX;
        // Each step moves to a parent, and a chain of hashes has no cycle.
        while generation.number > number {
            log_size = log_size.min(generation.log_size);
            if generation.parent_id == Hash::default() {
                return Some(if number == 0 { log_size } else { 0 });
            }
            generation = by_id.get(&generation.parent_id)?;
        }
        Some(if generation.number == number { log_size } else { 0 })
    }

    /// Returns the fork if the first of `handoffs` that differs from this history has a valid
    /// signature. `handoffs` and `preimages` are unverified, and `state` supplies the chain id.
    pub fn find_fork(
        &self,
        state: &TrustedState,
        handoffs: &[SignedHandoff],
        preimages: &[GenerationPreimage],
        thread_count: NonZeroUsize,
    ) -> Option<Fork> {
        let first_epoch = *self.get_epoch_range()?.start();
        let (index, record_index) = handoffs.iter().enumerate().find_map(|(index, other)| {
            let record_index =
                other.statement.epoch.0.checked_sub(first_epoch.0)?.try_into().ok()?;
            let record: &HandoffRecord = self.records.get::<usize>(record_index)?;
            (record.handoff.statement != other.statement).then_some((index, record_index))
        })?;
        let (record, other) = (&self.records[record_index], &handoffs[index]);
        record.get_signer().verify(&other.statement.encode_message(), &other.signature).ok()?;
        let evidence = Evidence::from_handoffs(&record.handoff, other)?;

        let mut history = self.clone();
        history.records.truncate(record_index);
        history.records.push(HandoffRecord {
            handoff: other.clone(),
            generation_preimage: None,
            ..record.clone()
        });
        let start =
            TrustedState { current: (&other.statement).into(), next: None, ..state.clone() };
        let later = select_generation_proof(&handoffs[index..], preimages);
        if start.verify_consecutive_signatures(later, thread_count).is_ok() {
            history.append_handoffs(&start, later);
        }
        history.add_preimages(preimages);
        let is_conflict = record.can_conflict_at(other.statement.timestamp_ms)
            || history.get_generation_number() != self.get_generation_number();
        is_conflict.then_some(Fork { evidence, history })
    }

    /// Returns evidence if a retired key has signed the unverified `other`, which contradicts `trusted`.
    pub fn find_checkpoint_conflict(
        &self,
        trusted: &SignedCheckpoint,
        other: &SignedCheckpoint,
    ) -> Option<Evidence> {
        let evidence = Evidence::from_checkpoints(trusted, other)?;
        let timestamp_ms = other.checkpoint.timestamp_ms;
        let records = self.records.iter().filter(|record| record.can_conflict_at(timestamp_ms));
        let mut signers = records.map(HandoffRecord::get_signer);
        let signer = signers.find(|signer| signer.epoch == other.checkpoint.epoch)?;
        signer.verify(&other.checkpoint.encode_message(), &other.signature).ok()?;
        Some(evidence)
    }

    /// Returns the replacement if `other`, which conflicts with this history, has a higher generation.
    pub fn find_replacement(&self, other: &Self) -> Option<Replacement> {
        let generation = other.get_generation_number();
        if generation <= self.get_generation_number() {
            return None;
        }
        let log_size = self.find_branch_log_size(other).unwrap_or_else(|| {
            let is_common = |record: &&HandoffRecord| {
                let statement = &record.handoff.statement;
                other.records.iter().any(|other| other.handoff.statement == *statement)
            };
            self.records.iter().rfind(is_common).map_or(0, |last| last.handoff.statement.log_size)
        });
        Some(Replacement { generation, log_size })
    }

    /// Returns the lowest `log_size` of the generations after the common ancestor of both histories.
    /// The size is unknown if one of them has no handoff here, as after two recoveries in one epoch.
    fn find_branch_log_size(&self, other: &Self) -> Option<u64> {
        let compute_id = |generation: Option<&Generation>| {
            generation.map_or(Hash::default(), Generation::compute_id)
        };
        let mut ids = [self, other].map(|history| compute_id(history.find_newest_generation()));
        let find_generation = |id: Hash| {
            let mut known = self.iter_generations().chain(other.iter_generations());
            known.find(|generation| generation.compute_id() == id)
        };
        let mut log_size = u64::MAX;
        // Each step moves to a parent, and a chain of hashes has no cycle.
        while ids[0] != ids[1] {
            let generations = ids.map(find_generation);
            let numbers = generations.map(|known| known.map(|generation| generation.number));
            let index = usize::from(numbers[1] > numbers[0]);
            let generation = generations[index]?;
            (ids[index], log_size) = (generation.parent_id, log_size.min(generation.log_size));
        }
        Some(log_size)
    }
}

/// `preimage` is that of `handoff`.
fn find_proven_generation<'a>(
    handoff: &SignedHandoff,
    preimage: &'a GenerationPreimage,
) -> Option<&'a Generation> {
    Some(&preimage.generation)
        .filter(|generation| handoff.statement.epoch >= generation.first_trusted_epoch)
}

/// Returns the handoffs after the first of `handoffs`, up to the first one of the highest generation.
fn select_generation_proof<'a>(
    handoffs: &'a [SignedHandoff],
    preimages: &[GenerationPreimage],
) -> &'a [SignedHandoff] {
    let by_hash: BTreeMap<_, _> =
        preimages.iter().map(|preimage| (preimage.compute_hash(), preimage)).collect();
    let get_number = |index: &usize| {
        let handoff = &handoffs[*index];
        let preimage = by_hash.get(&handoff.statement.transcript_hash)?;
        Some(find_proven_generation(handoff, preimage)?.number)
    };
    let last_index = (0..handoffs.len()).rev().max_by_key(get_number).unwrap_or(0);
    &handoffs[1..=last_index]
}
