//! Measures the restore of a log from four servers, and what it costs a node's own writes.
//!
//!     cargo run --release -p handoff-sync --example restore_speed -- SERVER_DIRECTORY CLIENT_DIRECTORY 8000000 0 10000
//!
//! The last arguments are the round trip in milliseconds, and the client's link in Mbit/s.
//! Each node is a thread of this process, and
//! messages are copied in memory, so the result excludes TLS and sockets. The servers read one history.
//! The benchmark writes about 210 bytes for each entry under each directory, and removes them.

use std::error::Error;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use handoff_ledger::testing::{TestChain, build_parameters, derive_keys};
use handoff_signer::Keyring;
use handoff_storage::{History, JournalRecord, OsDisk, Storage};
use handoff_sync::Synchronizer;
use handoff_types::merkle::Frontier;
use handoff_types::{
    AccountId, Action, Amount, ChainId, Channel, Epoch, Hash, LogEntry, Nonce, Outcome, Peer,
    Position, PublicKey, Randomness, Time, Transaction, TransactionBody, Transport, encode,
};

/// The client is node 0. It is a validator, and so has a budget of its own at each server.
const SERVER_COUNT: usize = 4;
const BLOCK_LENGTH: u64 = 120;
const BLOCK_INTERVAL: Duration = Duration::from_millis(30);

type Fallible<T = ()> = Result<T, Box<dyn Error>>;
/// The time of delivery, the sender and the message.
type Delivery = (Instant, PublicKey, Vec<u8>);

struct ChannelTransport {
    identity: PublicKey,
    peers: Vec<(PublicKey, Sender<Delivery>)>,
    round_trip: Duration,
    link_mbit_s: f64,
    /// When the link has transmitted its queued messages. The servers share that to the client.
    link_idle_at: Arc<Mutex<Instant>>,
}

impl Transport for ChannelTransport {
    fn send(&mut self, recipients: &[PublicKey], _: Channel, message: Vec<u8>) {
        for (_, inbox) in self.peers.iter().filter(|(peer, _)| recipients.contains(peer)) {
            let mut idle_at = self.link_idle_at.lock().expect("no thread panics");
            let duration = Duration::from_secs_f64(message.len() as f64 * 8e-6 / self.link_mbit_s);
            *idle_at = Instant::now().max(*idle_at) + duration;
            inbox.send((*idle_at + self.round_trip / 2, self.identity, message.clone())).ok();
        }
    }

    fn get_round_trip(&self, _: &PublicKey) -> Option<Duration> {
        Some(self.round_trip)
    }

    fn list_peers(&self) -> Vec<PublicKey> {
        self.peers.iter().map(|(peer, _)| *peer).collect()
    }
}

fn build_entry(position: u64) -> LogEntry {
    let (sender, reference) = (AccountId::default(), String::new());
    let action = Action::Transfer { recipient: sender, amount: Amount(1), reference };
    let body =
        TransactionBody { sender, nonce: Nonce(position), expires_at_ms: position + 9, action };
    let transaction = Transaction { body, signature: Default::default() };
    let (timestamp_ms, position) = (position, Position(position));
    LogEntry { position, epoch: Epoch(0), timestamp_ms, transaction, outcome: Outcome::Transferred }
}

/// Returns the leaf hashes.
fn append_entries(
    history: &History,
    chain_id: &ChainId,
    positions: Range<u64>,
) -> Fallible<Vec<Hash>> {
    let entries: Vec<_> = positions.map(build_entry).collect();
    let ids: Vec<_> =
        entries.iter().map(|entry| entry.transaction.body.compute_id(chain_id)).collect();
    let leaf_hashes: Vec<_> = entries.iter().map(LogEntry::compute_leaf_hash).collect();
    history.append(&entries, &ids, &leaf_hashes)?;
    Ok(leaf_hashes)
}

fn run_node(
    mut synchronizer: Synchronizer,
    mut transport: ChannelTransport,
    inbox: Receiver<Delivery>,
    is_running: &AtomicBool,
) -> Fallible {
    let started_at = Instant::now();
    let get_time = || Time { monotonic: started_at.elapsed(), wall_ms: 0 };
    let mut next = None::<Delivery>;
    while is_running.load(Ordering::Relaxed) {
        let deadline = started_at + synchronizer.handle_timeout(get_time(), &mut transport)?;
        let get_delay = |instant: Instant| instant.saturating_duration_since(Instant::now());
        match &next {
            Some((due_at, ..)) => std::thread::sleep(get_delay(deadline.min(*due_at))),
            None => next = inbox.recv_timeout(get_delay(deadline)).ok(),
        }
        while let Some((_, sender, bytes)) = next.take_if(|(due_at, ..)| *due_at <= Instant::now())
        {
            synchronizer.handle_message(
                &Peer::new([sender]),
                &bytes,
                get_time(),
                &mut transport,
            )?;
            next = inbox.try_recv().ok();
        }
    }
    Ok(())
}

/// Syncs the journal and appends a block to the history in each interval, while `is_due` holds.
fn measure_commits(
    label: &str,
    (storage, chain_id): (&Storage, &ChainId),
    is_due: impl Fn() -> bool,
) -> Fallible {
    let (mut sync_times, mut append_times) = (Vec::new(), Vec::new());
    while is_due() {
        let started_at = Instant::now();
        storage.journal.append(&JournalRecord::Safety(Default::default()))?;
        storage.journal.sync()?;
        sync_times.push(started_at.elapsed());
        let (started_at, size) = (Instant::now(), storage.history.get_size());
        append_entries(&storage.history, chain_id, size..size + BLOCK_LENGTH)?;
        append_times.push(started_at.elapsed());
        std::thread::sleep(BLOCK_INTERVAL);
    }
    for (name, mut times) in [("journal sync", sync_times), ("append", append_times)] {
        times.sort_unstable();
        let [p50, p90, p99] = [50, 90, 99].map(|percent| times[times.len() * percent / 100]);
        println!("{name} {label}: p50 {p50:.1?}, p90 {p90:.1?}, p99 {p99:.1?}");
    }
    Ok(())
}

fn main() -> Fallible {
    let [server_directory, client_directory, size, round_trip_ms, link_mbit_s] =
        &std::env::args().skip(1).collect::<Vec<_>>()[..]
    else {
        return Err(
            "expected SERVER_DIRECTORY CLIENT_DIRECTORY ENTRY_COUNT ROUND_TRIP_MS MBIT_S".into()
        );
    };
    let (size, round_trip) = (size.parse::<u64>()?, Duration::from_millis(round_trip_ms.parse()?));
    let directories =
        [tempfile::tempdir_in(server_directory)?, tempfile::tempdir_in(client_directory)?];
    let open_storage =
        |index: usize| Fallible::Ok(Storage::open(Arc::new(OsDisk::open(&directories[index])?))?.0);
    let (server, client) = (open_storage(0)?, open_storage(1)?);
    let chain = TestChain::new(4, build_parameters());
    let (chain_id, mut frontier) = (chain.ledger.get_view().session.chain_id, Frontier::default());
    for start in (0..size).step_by(10_000) {
        let leaf_hashes =
            append_entries(&server.history, &chain_id, start..size.min(start + 10_000))?;
        leaf_hashes.into_iter().for_each(|leaf_hash| frontier.append_leaf(leaf_hash));
    }
    server.history.sync()?;
    client.history.skip_to(&frontier)?;
    let started_at = Instant::now();
    measure_commits("before", (&client, &chain_id), || started_at.elapsed().as_secs() < 4)?;

    let keys: Vec<_> = (0..=SERVER_COUNT as u64).map(|seed| Arc::new(derive_keys(seed))).collect();
    let (inboxes, receivers): (Vec<_>, Vec<_>) = keys.iter().map(|_| channel()).unzip();
    let identities = keys.iter().map(|keys| keys.public.identity_key);
    let nodes: Vec<_> = identities.zip(inboxes).collect();
    let (is_running, started_at) = (&AtomicBool::new(true), Instant::now());
    let (link_mbit_s, client_link) = (link_mbit_s.parse()?, Arc::new(Mutex::new(started_at)));
    std::thread::scope(|scope| {
        for (index, inbox) in receivers.into_iter().enumerate() {
            let mut synchronizer = Synchronizer::new(
                &chain.genesis,
                if index == 0 { client.clone() } else { server.clone() },
                chain.ledger.take_snapshot(),
                Keyring(vec![keys[index].clone()]),
                None,
                Randomness::from_os(),
            );
            synchronizer.enable_worker_threads(8);
            let mut peers = nodes.clone();
            let transport = ChannelTransport {
                identity: peers.remove(index).0,
                peers,
                round_trip,
                link_mbit_s,
                link_idle_at: if index == 0 {
                    Arc::new(started_at.into())
                } else {
                    client_link.clone()
                },
            };
            scope.spawn(move || {
                run_node(synchronizer, transport, inbox, is_running).expect("no error")
            });
        }
        let result = measure_commits("during the restore", (&client, &chain_id), || {
            client.history.list_gaps().is_ok_and(|gaps| !gaps.is_empty())
        });
        let rate = size as f64 / started_at.elapsed().as_secs_f64();
        let mbit_s = rate * encode(&build_entry(0)).len() as f64 * 8e-6;
        println!("{rate:.0} entries/s, {mbit_s:.0} Mbit/s");
        is_running.store(false, Ordering::Relaxed);
        result
    })?;
    for position in (0..size).step_by(997) {
        assert_eq!(client.history.get_entry(Position(position))?, build_entry(position));
    }
    Ok(())
}
