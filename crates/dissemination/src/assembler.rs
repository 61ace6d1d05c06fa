//! Rebuilding payloads from their shards, and relaying the shards that the leader assigned.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use handoff_types::limits::MAX_PAYLOAD_BYTES;
use handoff_types::{Hash, PublicKey, compute_transfer_time};

use crate::layout::{Layout, hash_shard};
use crate::plan::{MAX_COPIES_PER_BLOCK, count_copies};
use crate::{Manifest, RelayDuty, Shard};

/// Past either limit, the oldest assembly is dropped, and its block is fetched if it is needed.
const MAX_ASSEMBLIES: usize = 96;
const MAX_ASSEMBLY_BYTES: usize = 16 << 20;
/// Shards may overtake their proposal. These limit such shards in all, and from one peer.
const MAX_EARLY_BYTES: usize = 8 << 20;
const MAX_EARLY_BYTES_PER_PEER: usize = 512 << 10;
const EARLY_SHARD_LIFETIME: Duration = Duration::from_secs(1);
/// A smaller shard counts as this much, which also limits their number.
const MIN_ACCOUNTED_BYTES: usize = 4 << 10;

pub enum Event {
    Relay {
        recipients: Vec<PublicKey>,
        shard: Shard,
    },
    /// The caller must check the bytes against the block's header.
    PayloadAvailable {
        block_hash: Hash,
        bytes: Vec<u8>,
    },
}

struct Assembly {
    block_hash: Hash,
    layout: Layout,
    shard_hashes: Vec<Hash>,
    /// The shards are `None` once the payload is rebuilt.
    shards: Option<BTreeMap<usize, Vec<u8>>>,
    duties: Vec<RelayDuty>,
    started_at: Duration,
    /// When the proposal or a shard last arrived.
    progress_at: Duration,
}

impl Assembly {
    fn count_reserved_bytes(&self) -> usize {
        self.shards.as_ref().map_or(0, |_| self.layout.data_count * self.layout.shard_bytes)
    }

    fn add_shard(&mut self, shard: Shard, events: &mut VecDeque<Event>, now: Duration) {
        let index = usize::from(shard.index);
        let has_duty = self.duties.iter().any(|duty| duty.shard_index == shard.index);
        let is_needed = self.shards.as_ref().is_some_and(|shards| !shards.contains_key(&index));
        if !(has_duty || is_needed)
            || shard.bytes.len() != self.layout.shard_bytes
            || self.shard_hashes.get(index) != Some(&hash_shard(&shard.bytes))
        {
            return;
        }
        for RelayDuty { recipients, .. } in
            self.duties.extract_if(.., |duty| duty.shard_index == shard.index)
        {
            events.push_back(Event::Relay { recipients, shard: shard.clone() });
        }
        let Some(shards) = &mut self.shards else { return };
        shards.insert(index, shard.bytes);
        self.progress_at = now;
        let complete = self.shards.take_if(|shards| shards.len() >= self.layout.data_count);
        if let Some(bytes) = complete.and_then(|shards| self.layout.decode_shards(shards)) {
            events.push_back(Event::PayloadAvailable { block_hash: self.block_hash, bytes });
        }
    }
}

fn has_repeated_copy(duties: &[RelayDuty]) -> bool {
    let mut seen = BTreeSet::new();
    !duties.iter().all(|duty| {
        duty.recipients.iter().all(|recipient| seen.insert((duty.shard_index, recipient)))
    })
}

fn count_early_bytes(shard: &Shard) -> usize {
    shard.bytes.len().max(MIN_ACCOUNTED_BYTES)
}

#[derive(Default)]
pub struct Assembler {
    /// Oldest first.
    assemblies: VecDeque<Assembly>,
    early_shards: VecDeque<(PublicKey, Shard, Duration)>,
    events: VecDeque<Event>,
}

impl Assembler {
    /// Starts on an accepted proposal. Returns `false` if no honest leader sends these arguments.
    pub fn begin_assembly(
        &mut self,
        block_hash: Hash,
        Manifest { payload_bytes, shard_hashes }: Manifest,
        duties: Vec<RelayDuty>,
        now: Duration,
    ) -> bool {
        let layout = Layout::new(payload_bytes as usize);
        if payload_bytes as usize > MAX_PAYLOAD_BYTES
            || shard_hashes.len() != layout.count_shards()
            || count_copies(&duties) > MAX_COPIES_PER_BLOCK
            || has_repeated_copy(&duties)
        {
            return false;
        }
        let shards = Some(BTreeMap::new());
        let mut assembly = Assembly {
            block_hash,
            layout,
            shard_hashes,
            shards,
            duties,
            started_at: now,
            progress_at: now,
        };
        let early_shards = std::mem::take(&mut self.early_shards).into_iter();
        let matching: VecDeque<_>;
        (matching, self.early_shards) =
            early_shards.partition(|(_, shard, _)| shard.block_hash == block_hash);
        matching
            .into_iter()
            .for_each(|(_, shard, _)| assembly.add_shard(shard, &mut self.events, now));
        self.assemblies.push_back(assembly);
        while self.assemblies.len() > MAX_ASSEMBLIES
            || self.assemblies.iter().map(Assembly::count_reserved_bytes).sum::<usize>()
                > MAX_ASSEMBLY_BYTES
        {
            self.assemblies.pop_front();
        }
        true
    }

    /// `peer` must be a member of a validator set.
    pub fn add_shard(&mut self, peer: PublicKey, shard: Shard, now: Duration) {
        if let Some(assembly) = self
            .assemblies
            .iter_mut()
            .rev()
            .find(|assembly| assembly.block_hash == shard.block_hash)
        {
            return assembly.add_shard(shard, &mut self.events, now);
        }
        self.remove_expired_shards(now);
        let (mut total_bytes, mut peer_bytes) =
            (count_early_bytes(&shard), count_early_bytes(&shard));
        for (other, early_shard, _) in &self.early_shards {
            total_bytes += count_early_bytes(early_shard);
            peer_bytes += if *other == peer { count_early_bytes(early_shard) } else { 0 };
        }
        if total_bytes <= MAX_EARLY_BYTES && peer_bytes <= MAX_EARLY_BYTES_PER_PEER {
            self.early_shards.push_back((peer, shard, now + EARLY_SHARD_LIFETIME));
        }
    }

    pub fn remove_expired_shards(&mut self, now: Duration) {
        while self.early_shards.pop_front_if(|(.., expires_at)| now >= *expires_at).is_some() {}
    }

    /// Stops collecting the shards of a block that was fetched, but still relays them.
    pub fn finish_assembly(&mut self, block_hash: &Hash) {
        let matching =
            self.assemblies.iter_mut().filter(|assembly| assembly.block_hash == *block_hash);
        matching.for_each(|assembly| assembly.shards = None);
    }

    /// Returns when an incomplete assembly or an earlier one last progressed, and the size of its
    /// payload. Shards arrive in the order of their blocks, so earlier ones may be holding it up.
    /// They count only for the transfer time of `MAX_ASSEMBLY_BYTES`, since a leader could
    /// otherwise postpone a fetch with each of their shards.
    pub fn get_progress(&self, block_hash: &Hash) -> Option<(Duration, usize)> {
        let index =
            self.assemblies.iter().rposition(|assembly| assembly.block_hash == *block_hash)?;
        let assembly =
            Some(&self.assemblies[index]).filter(|assembly| assembly.shards.is_some())?;
        let latest_at =
            self.assemblies.range(..=index).map(|assembly| assembly.progress_at).max()?;
        let limit_at = assembly.started_at + compute_transfer_time(MAX_ASSEMBLY_BYTES);
        let progress_at = latest_at.min(limit_at).max(assembly.progress_at);
        Some((progress_at, assembly.count_reserved_bytes()))
    }

    pub fn pop_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }
}
