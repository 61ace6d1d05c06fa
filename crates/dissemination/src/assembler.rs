//! Rebuilding payloads from their shards, and relaying the shards that the leader assigned.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use handoff_types::limits::MAX_PAYLOAD_BYTES;
use handoff_types::{Hash, PublicKey, compute_transfer_time};

use crate::layout::{Layout, hash_shard};
use crate::plan::{MAX_COPIES_PER_BLOCK, count_copies};
use crate::{Manifest, RelayDuty, Roles, Shard};

/// Past either limit, the oldest assembly is dropped, and its block is fetched if it is needed.
const MAX_ASSEMBLIES: usize = 96;
const MAX_ASSEMBLY_BYTES: usize = 16 << 20;
/// Shards may overtake their proposal. These limit such shards in all, and from one peer.
const MAX_EARLY_BYTES: usize = 8 << 20;
const MAX_EARLY_BYTES_PER_PEER: usize = 512 << 10;
const EARLY_SHARD_LIFETIME: Duration = Duration::from_secs(1);
/// A smaller shard counts as this much, which also limits their number.
const MIN_ACCOUNTED_BYTES: usize = 4 << 10;
/// A relay keeps a parity shard this long. A later recipient fetches the block.
const DEFERRED_SHARD_LIFETIME: Duration = Duration::from_secs(2);
/// Parity is requested after this fraction of the payload's transfer time without a shard, and once more
/// after as long again. A relay's copies take a quarter of that time at 1 Gbit/s, and a fetch waits for
/// all of it.
const REQUEST_DELAY_DIVISOR: u32 = 3;

pub enum Event {
    Relay {
        recipients: Vec<PublicKey>,
        shard: Shard,
    },
    /// The caller passes this to [`Assembler::serve_request`] at `relay`.
    Request {
        relay: PublicKey,
        block_hash: Hash,
        shard_index: u8,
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
    /// A copy is removed when it is sent, so no request is served twice.
    roles: Roles,
    /// The shards of the deferred duties that have arrived.
    deferred_shards: Vec<Shard>,
    /// The time of the last shard or request, once the parity shards that may be requested suffice.
    waiting_since: Option<Duration>,
    has_requested_parity: bool,
    started_at: Duration,
    /// When the proposal or a shard last arrived.
    progress_at: Duration,
}

impl Assembly {
    fn count_reserved_bytes(&self) -> usize {
        self.shards.as_ref().map_or(0, |_| self.layout.data_count * self.layout.shard_bytes)
    }

    fn count_held_bytes(&self) -> usize {
        self.count_reserved_bytes() + self.roles.deferred_duties.len() * self.layout.shard_bytes
    }

    fn get_request_time(&self) -> Option<Duration> {
        let delay = compute_transfer_time(self.count_reserved_bytes()) / REQUEST_DELAY_DIVISOR;
        let is_pending = self.shards.is_some() && !self.roles.parity_sources.is_empty();
        Some(self.waiting_since.filter(|_| is_pending)? + delay)
    }

    /// Asks for as many shards as are missing. The second call asks every relay that has not responded.
    fn request_parity(&mut self, events: &mut VecDeque<Event>, now: Duration) {
        self.waiting_since = Some(now);
        let received_count = self.shards.as_ref().map_or(0, BTreeMap::len);
        let sources = match std::mem::replace(&mut self.has_requested_parity, true) {
            false => {
                let missing_count = self.layout.data_count - received_count;
                self.roles.parity_sources.iter().take(missing_count).copied().collect()
            }
            true => std::mem::take(&mut self.roles.parity_sources),
        };
        let block_hash = self.block_hash;
        events.extend(sources.into_iter().map(|(shard_index, relay)| Event::Request {
            relay,
            block_hash,
            shard_index,
        }));
    }

    fn serve_request(
        &mut self,
        recipient: &PublicKey,
        shard_index: u8,
        events: &mut VecDeque<Event>,
    ) {
        let duties = self.roles.deferred_duties.iter_mut();
        let copies = duties
            .filter(|duty| duty.shard_index == shard_index)
            .flat_map(|duty| duty.recipients.extract_if(.., |other| other == recipient));
        let recipients = Vec::from_iter(copies);
        match self.deferred_shards.iter().find(|shard| shard.index == shard_index) {
            _ if recipients.is_empty() => {}
            Some(shard) => events.push_back(Event::Relay { recipients, shard: shard.clone() }),
            None => self.roles.duties.push(RelayDuty { shard_index, recipients }),
        }
    }

    fn add_shard(&mut self, shard: Shard, events: &mut VecDeque<Event>, now: Duration) {
        let index = usize::from(shard.index);
        let is_own = |duty: &RelayDuty| duty.shard_index == shard.index;
        let has_duty = self.roles.duties.iter().any(is_own);
        let is_deferred = self.roles.deferred_duties.iter().any(is_own)
            && self.deferred_shards.iter().all(|other| other.index != shard.index);
        let is_needed = self.shards.as_ref().is_some_and(|shards| !shards.contains_key(&index));
        if !(has_duty || is_deferred || is_needed)
            || shard.bytes.len() != self.layout.shard_bytes
            || self.shard_hashes.get(index) != Some(&hash_shard(&shard.bytes))
        {
            return;
        }
        for RelayDuty { recipients, .. } in self.roles.duties.extract_if(.., |duty| is_own(duty)) {
            events.push_back(Event::Relay { recipients, shard: shard.clone() });
        }
        self.deferred_shards.extend(is_deferred.then(|| shard.clone()));
        let Some(shards) = &mut self.shards else { return };
        shards.insert(index, shard.bytes);
        self.progress_at = now;
        self.roles.parity_sources.retain(|(other, _)| *other != shard.index);
        if shards.len() + self.roles.parity_sources.len() >= self.layout.data_count {
            self.waiting_since = Some(now);
        }
        let complete = self.shards.take_if(|shards| shards.len() >= self.layout.data_count);
        if let Some(bytes) = complete.and_then(|shards| self.layout.decode_shards(shards)) {
            events.push_back(Event::PayloadAvailable { block_hash: self.block_hash, bytes });
        }
    }
}

fn has_repeated_copy<'a>(mut duties: impl Iterator<Item = &'a RelayDuty>) -> bool {
    let mut seen = BTreeSet::new();
    !duties.all(|duty| {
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
        roles: impl Into<Roles>,
        now: Duration,
    ) -> bool {
        let (layout, roles) = (Layout::new(payload_bytes as usize), roles.into());
        let duties = roles.duties.iter().chain(&roles.deferred_duties);
        if payload_bytes as usize > MAX_PAYLOAD_BYTES
            || shard_hashes.len() != layout.count_shards()
            || count_copies(duties.clone()) > MAX_COPIES_PER_BLOCK
            || has_repeated_copy(duties)
        {
            return false;
        }
        let shards = Some(BTreeMap::new());
        let mut assembly = Assembly {
            block_hash,
            layout,
            shard_hashes,
            shards,
            roles,
            deferred_shards: Vec::new(),
            waiting_since: None,
            has_requested_parity: false,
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
            || self.assemblies.iter().map(Assembly::count_held_bytes).sum::<usize>()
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
        let is_expired =
            |assembly: &&mut Assembly| now >= assembly.started_at + DEFERRED_SHARD_LIFETIME;
        for assembly in self.assemblies.iter_mut().take_while(is_expired) {
            (assembly.roles.deferred_duties, assembly.deferred_shards) = Default::default();
        }
    }

    /// Requests the parity shards that replace overdue data shards. Returns when to call this again.
    pub fn request_overdue_parity(&mut self, now: Duration) -> Option<Duration> {
        for assembly in &mut self.assemblies {
            if assembly.get_request_time().is_some_and(|due_at| now >= due_at) {
                assembly.request_parity(&mut self.events, now);
            }
        }
        self.assemblies.iter().filter_map(Assembly::get_request_time).min()
    }

    /// Sends a parity shard to `recipient`, now or when it arrives, if that is a deferred duty.
    pub fn serve_request(&mut self, recipient: &PublicKey, block_hash: &Hash, shard_index: u8) {
        if let Some(assembly) =
            self.assemblies.iter_mut().rev().find(|assembly| assembly.block_hash == *block_hash)
        {
            assembly.serve_request(recipient, shard_index, &mut self.events);
        }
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
