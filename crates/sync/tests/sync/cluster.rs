//! Four servers that follow a [`TestChain`], and one client that starts at genesis.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use handoff_chain::{Chain, ExecutedBlock};
use handoff_ledger::Ledger;
use handoff_ledger::testing::*;
use handoff_signer::Keyring;
use handoff_storage::{JournalRecord, MemoryDisk, Storage, StorageError};
use handoff_sync::{
    Archives, Message, PruningPolicy, Response, SyncEvent, SyncStatus, Synchronizer,
};
use handoff_types::*;

pub const CLIENT: usize = 4;
pub const ACCOUNT_COUNT: u64 = 30_000;
const TICK: Duration = Duration::from_millis(5);

/// Rewrites or drops the response of the server with the given index.
pub type Fault = Box<dyn FnMut(usize, Response) -> Option<Response>>;

pub struct MockTransport {
    pub peers: Vec<PublicKey>,
    round_trip: Duration,
    /// Whether the peers' addresses are known.
    pub has_sources: bool,
    pub sent: Vec<(PublicKey, Vec<u8>)>,
}

impl Transport for MockTransport {
    fn send(&mut self, recipients: &[PublicKey], _: Channel, message: Vec<u8>) {
        self.sent.extend(recipients.iter().map(|recipient| (*recipient, message.clone())));
    }

    fn get_round_trip(&self, peer: &PublicKey) -> Option<Duration> {
        self.peers.contains(peer).then_some(self.round_trip)
    }

    /// A node's address is its index.
    fn find_seed(&self, address: &str) -> Option<PublicKey> {
        Some(derive_keys(address.parse().ok()?).public.identity_key)
    }

    /// Identities with the same first byte share an address.
    fn get_source(&self, peer: &PublicKey) -> Option<PeerSource> {
        self.has_sources.then(|| std::net::IpAddr::from([10, 0, 0, peer.0[0]]).into())
    }

    fn list_peers(&self) -> Vec<PublicKey> {
        self.peers.clone()
    }
}

pub struct Node {
    pub synchronizer: Synchronizer,
    pub storage: Storage,
    pub disk: MemoryDisk,
    pub ledger: Chain,
    pub transport: MockTransport,
}

impl Node {
    /// Does what the replica, the journal and the archive do with a committed block.
    pub fn apply_block(&mut self, block: &Block) -> ExecutedBlock {
        let executed = self.ledger.execute_block(block);
        let ChainHead { height, block_hash, .. } = executed.head;
        let Storage { journal, history, .. } = &self.storage;
        journal.append(&JournalRecord::Block(block.clone())).unwrap();
        journal
            .append(&JournalRecord::Commit { height, block_hash, proof: Default::default() })
            .unwrap();
        journal.flush().unwrap();
        history.append(&executed.entries, &executed.ids, &executed.leaf_hashes).unwrap();
        self.store_blobs();
        executed
            .checkpoint
            .iter()
            .for_each(|state| self.synchronizer.update_snapshot(state.clone()));
        executed
    }

    fn store_blobs(&self) {
        let (view, blobs) = (self.ledger.get_view(), &self.storage.blobs);
        blobs.put(view.summary.validator_set_hash, &encode(view.get_validators())).unwrap();
        blobs.put(view.summary.transcript_hash, &encode(&view.transcript)).unwrap();
    }
}

pub struct Cluster {
    pub chain: TestChain,
    pub nodes: Vec<Node>,
    pub identities: Vec<PublicKey>,
    pub fault: Fault,
    /// The indices of the nodes whose messages are all dropped.
    pub silent_nodes: Vec<usize>,
    /// Limits `verified_end` in each archive report, as the limit on one query does in a long log.
    pub max_verified_end: u64,
    pub elapsed: Duration,
    /// Added to the chain's time to give the wall clock.
    pub clock_offset_ms: u64,
    pub unknown_version: Option<ProtocolVersion>,
    pub installed_count: usize,
    /// Whether the client may find a conflict, which its storage then records.
    pub is_conflict_expected: bool,
    /// Whether the client has verified an expected contradiction of its state.
    pub has_contradicting_evidence: bool,
    /// How many chunks and blobs each server has delivered.
    pub served_counts: BTreeMap<usize, usize>,
    /// Delivery time, sender, recipient and message.
    in_transit: VecDeque<(Duration, usize, usize, Vec<u8>)>,
    /// The rate of the client's link, which the servers that are sending share equally.
    pub client_bytes_per_s: Option<usize>,
    /// Each server's messages that wait for that link, with their untransmitted byte counts.
    link_queues: [VecDeque<(usize, Vec<u8>)>; CLIENT],
    /// The longest time that the link would have needed for its queued messages.
    pub max_link_delay: Duration,
    /// The longest time for which a node waits for a core after it has run. Each wait is random.
    pub max_scheduling_delay: Duration,
    /// How long the client's replica takes for each event.
    pub execution_delay: Duration,
    /// The events that it is applying, each with the time at which it finishes.
    pending_events: VecDeque<(Duration, SyncEvent)>,
    /// When each node runs again.
    scheduled_at: [Duration; CLIENT + 1],
    randomness: Randomness,
    pub round_trip: Duration,
    seed: u64,
}

impl Cluster {
    pub fn new(seed: u64, round_trip_ms: u64) -> Self {
        Self::with_chain(TestChain::new(ACCOUNT_COUNT, build_parameters()), seed, round_trip_ms)
    }

    pub fn with_chain(chain: TestChain, seed: u64, round_trip_ms: u64) -> Self {
        let mut cluster = Self {
            chain,
            nodes: Vec::new(),
            identities: (0..5).map(|seed| derive_keys(seed).public.identity_key).collect(),
            fault: Box::new(|_, response| Some(response)),
            silent_nodes: Vec::new(),
            max_verified_end: u64::MAX,
            elapsed: Duration::ZERO,
            clock_offset_ms: 0,
            unknown_version: None,
            installed_count: 0,
            is_conflict_expected: false,
            has_contradicting_evidence: false,
            served_counts: BTreeMap::new(),
            in_transit: VecDeque::new(),
            client_bytes_per_s: None,
            link_queues: Default::default(),
            max_link_delay: Duration::ZERO,
            max_scheduling_delay: Duration::ZERO,
            execution_delay: Duration::ZERO,
            pending_events: VecDeque::new(),
            scheduled_at: Default::default(),
            randomness: Randomness::from_seed(seed),
            round_trip: Duration::from_millis(round_trip_ms),
            seed,
        };
        cluster.nodes = (0..5).map(|index| cluster.create_node(index, None)).collect();
        cluster
    }

    /// A node with an empty disk.
    pub fn create_node(&self, index: usize, trusted_hash: Option<Hash>) -> Node {
        let genesis = &self.chain.genesis;
        let disk = MemoryDisk::with_segment_bytes(1 << 16);
        let (storage, _) = Storage::open(Arc::new(disk.clone())).unwrap();
        let ledger = Chain::from_genesis::<Ledger>(genesis, &self.chain.balances).unwrap();
        let synchronizer = Synchronizer::new(
            genesis,
            storage.clone(),
            ledger.take_snapshot(),
            Keyring(vec![Arc::new(derive_keys(index as u64))]),
            trusted_hash.map(TrustedHash::from),
            Randomness::from_seed(self.seed * 10 + index as u64),
        );
        let mut peers = self.identities.clone();
        peers.remove(index);
        let transport = MockTransport {
            peers,
            round_trip: self.round_trip,
            has_sources: false,
            sent: Vec::new(),
        };
        Node { synchronizer, storage, disk, ledger, transport }
    }

    /// Gives the servers the chain's new blocks, and a signature for the newest checkpoint.
    pub fn publish_blocks(&mut self) {
        let start = self.nodes[0].ledger.get_head().height.0 as usize;
        let history = &self.chain.history[start..];
        let newest = history.iter().rev().find_map(|(_, executed)| executed.checkpoint.as_ref());
        let signed = newest.map(|state| self.chain.sign_checkpoint(state.compute_checkpoint()));
        for node in &mut self.nodes[..CLIENT] {
            history.iter().for_each(|(block, _)| drop(node.apply_block(block)));
            signed.iter().for_each(|signed| node.synchronizer.update_checkpoint(signed.clone()));
        }
    }

    /// Commits one block, one second after the last, that changes every chunk of balances.
    pub fn commit_transfers(&mut self, count: u64) {
        self.chain.time_ms += 1000;
        let transfers = (0..count)
            .map(|index| {
                self.chain.build_transaction(index * 997 % ACCOUNT_COUNT, build_transfer(7, 1))
            })
            .collect();
        self.chain.commit_block(transfers, None);
    }

    pub fn run_epochs(&mut self, epoch_count: u64) {
        self.run_epochs_with(&vec![40; epoch_count as usize]);
    }

    /// Runs one epoch for each of `transfer_counts`.
    pub fn run_epochs_with(&mut self, transfer_counts: &[u64]) {
        for count in transfer_counts {
            self.commit_transfers(*count);
            self.chain.finish_epoch();
        }
        self.publish_blocks();
    }

    /// Lets node `index` prune all but 10 of its present entries.
    pub fn enable_pruning(&mut self, index: usize, archives: Archives) {
        let Node { synchronizer, ledger, .. } = &mut self.nodes[index];
        synchronizer.enable_pruning(PruningPolicy { retained_log_entries: 10, archives });
        synchronizer.record_durable_snapshot(ledger.get_log_size());
    }

    pub fn get_time(&self) -> Time {
        Time { monotonic: self.elapsed, wall_ms: self.chain.time_ms + self.clock_offset_ms }
    }

    pub fn get_client_status(&self) -> SyncStatus {
        self.nodes[CLIENT].synchronizer.get_status()
    }

    pub fn is_client_current(&self) -> bool {
        self.nodes[CLIENT].ledger.get_head() == self.chain.ledger.get_head()
    }

    /// Stands in for the replica: it accepts exactly the blocks of the chain.
    fn apply_event(&mut self, event: SyncEvent) {
        let client = &mut self.nodes[CLIENT];
        match event {
            SyncEvent::Blocks(page) => {
                for block in &page.blocks {
                    let expected =
                        self.chain.history.get(client.ledger.get_head().height.0 as usize);
                    if expected.is_some_and(|(expected, _)| encode(expected) == encode(block)) {
                        client.apply_block(block);
                    }
                }
            }
            SyncEvent::Chain(ledger, _) => {
                let (_, executed) = &self.chain.history[ledger.get_head().height.0 as usize - 1];
                let expected = executed.checkpoint.as_ref().unwrap().compute_checkpoint();
                assert_eq!(ledger.compute_checkpoint(), expected, "seed {}", self.seed);
                client.storage.history.skip_to(ledger.get_frontier()).unwrap();
                client.ledger = *ledger;
                client.store_blobs();
                self.installed_count += 1;
            }
            SyncEvent::UnknownVersion(version) => self.unknown_version = Some(version),
            SyncEvent::Evidence(evidence) => {
                self.has_contradicting_evidence |= evidence.find_conflict(&client.ledger).is_some();
                assert!(self.is_conflict_expected || !self.has_contradicting_evidence);
            }
        }
    }

    /// Returns whether each node runs in this tick.
    fn schedule_nodes(&mut self) -> [bool; CLIENT + 1] {
        self.scheduled_at.each_mut().map(|scheduled_at| {
            let is_running = *scheduled_at <= self.elapsed;
            if is_running {
                let delay = self.max_scheduling_delay * self.randomness.sample_index(101) as u32;
                *scheduled_at = self.elapsed + delay / 100;
            }
            is_running
        })
    }

    fn run_tick(&mut self) {
        let (now, is_running) = (self.get_time(), self.schedule_nodes());
        while let Some((_, sender, recipient, bytes)) = (self.in_transit.iter())
            .take_while(|(due, ..)| *due <= now.monotonic)
            .position(|(_, _, recipient, _)| is_running[*recipient])
            .and_then(|index| self.in_transit.remove(index))
        {
            let Node { synchronizer, transport, .. } = &mut self.nodes[recipient];
            let peer = Peer::new([self.identities[sender]]);
            match synchronizer.handle_message(&peer, &bytes, now, transport) {
                Err(StorageError::Conflict(_)) if self.is_conflict_expected => return,
                result => result.unwrap(),
            }
        }
        let new_events = self.nodes[CLIENT].synchronizer.take_events().into_iter();
        let finished_at = self.elapsed + self.execution_delay;
        self.pending_events.extend(new_events.map(|event| (finished_at, event)));
        let take_event = || self.pending_events.pop_front_if(|(due, _)| *due <= now.monotonic);
        let events = Vec::from_iter(std::iter::from_fn(take_event).map(|(_, event)| event));
        let is_report_due = !events.is_empty() || self.elapsed.as_millis().is_multiple_of(100);
        events.into_iter().for_each(|event| self.apply_event(event));
        if is_report_due {
            let claimant = (!self.is_client_current()).then_some(self.identities[0]);
            let Node { synchronizer, ledger, .. } = &mut self.nodes[CLIENT];
            synchronizer.update_head(ledger.get_view(), ledger.get_head(), claimant);
        }
        for sender in (0..self.nodes.len()).filter(|index| is_running[*index]) {
            let Node { synchronizer, transport, .. } = &mut self.nodes[sender];
            assert!(synchronizer.handle_timeout(now, transport).unwrap() > now.monotonic);
            transport.sent.retain(|_| !self.silent_nodes.contains(&sender));
            for (identity, mut bytes) in std::mem::take(&mut transport.sent) {
                if let Message::Response { id, response } = Message::from_bytes(&bytes).unwrap() {
                    let Some(response) = (self.fault)(sender, response) else { continue };
                    let is_bytes = matches!(response, Response::Bytes(_));
                    *self.served_counts.entry(sender).or_default() += usize::from(is_bytes);
                    bytes = Message::Response { id, response }.to_bytes();
                }
                if let Message::ArchiveReport(mut report) = Message::from_bytes(&bytes).unwrap() {
                    report.verified_end = report.verified_end.min(self.max_verified_end);
                    bytes = Message::ArchiveReport(report).to_bytes();
                }
                let recipient =
                    self.identities.iter().position(|known| *known == identity).unwrap();
                if recipient == CLIENT && self.client_bytes_per_s.is_some() {
                    self.link_queues[sender].push_back((bytes.len(), bytes));
                    continue;
                }
                let due = self.elapsed + self.round_trip / 2;
                self.in_transit.push_back((due, sender, recipient, bytes));
            }
        }
        self.transmit_queued_bytes();
        self.elapsed += TICK;
    }

    fn transmit_queued_bytes(&mut self) {
        let Some(bytes_per_s) = self.client_bytes_per_s else { return };
        let sender_count = self.link_queues.iter().filter(|queue| !queue.is_empty()).count();
        let share_bytes = bytes_per_s * TICK.as_millis() as usize / 1000 / sender_count.max(1);
        let queued_bytes: usize = self.link_queues.iter().flatten().map(|(count, _)| count).sum();
        let link_delay = Duration::from_secs_f64(queued_bytes as f64 / bytes_per_s as f64);
        self.max_link_delay = self.max_link_delay.max(link_delay);
        let due = self.elapsed + self.round_trip / 2;
        for (sender, queue) in self.link_queues.iter_mut().enumerate() {
            let transmitted = queue.pop_front_if(|(remaining_bytes, _)| {
                *remaining_bytes = remaining_bytes.saturating_sub(share_bytes);
                *remaining_bytes == 0
            });
            self.in_transit.extend(transmitted.map(|(_, bytes)| (due, sender, CLIENT, bytes)));
        }
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        (0..duration_ms / TICK.as_millis() as u64).for_each(|_| self.run_tick());
    }

    /// Panics unless `condition` holds within `timeout_ms` of virtual time.
    #[track_caller]
    pub fn run_until(&mut self, timeout_ms: u64, condition: impl Fn(&Self) -> bool) {
        let deadline = self.elapsed + Duration::from_millis(timeout_ms);
        while !condition(self) {
            assert!(self.elapsed < deadline, "seed {}: {:?}", self.seed, self.get_client_status());
            self.run_tick();
        }
    }
}

/// Flips one bit in each response of the servers below `faulty_count`. Some no longer decode.
pub fn build_mutation_fault(faulty_count: usize, seed: u64) -> Fault {
    let mut randomness = Randomness::from_seed(seed);
    Box::new(move |server, response| {
        let mut bytes = encode(&response);
        let offset = randomness.sample_index(bytes.len());
        bytes[offset] ^= u8::from(server < faulty_count) << randomness.sample_index(8);
        decode(&bytes).ok()
    })
}
