//! Measures the snapshot writes for uniform transfers from one base to the next, and then a load.
//!
//! `cargo run --release -p handoff-engine --example snapshot_scale -- DIRECTORY ACCOUNTS RATE EXPIRY_MS`
//!
//! The benchmark runs the node's snapshot actor at its mean interval, without consensus and in chain time. It stops
//! when the next base is due, so the load is the slowest one. `DIRECTORY` needs 1.6 times the state.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use handoff_engine::*;
use handoff_ledger::Ledger;
use handoff_ledger::testing::{TestChain, build_parameters, build_transfer};
use handoff_signer::Keyring;
use handoff_storage::{Disk, OsDisk, SnapshotFile};
use handoff_types::*;

const BLOCK_LENGTH: u64 = 5000;

struct IdleHost;

impl Transport for IdleHost {
    fn send(&mut self, _: &[PublicKey], _: Channel, _: Vec<u8>) {}

    fn get_round_trip(&self, _: &PublicKey) -> Option<Duration> {
        None
    }

    fn list_peers(&self) -> Vec<PublicKey> {
        Vec::new()
    }
}

impl Host for IdleHost {
    fn get_time(&self) -> Time {
        Time { monotonic: Duration::ZERO, wall_ms: 0 }
    }

    fn post_input(&mut self, _: Input) {}

    fn is_storage_backlogged(&self) -> bool {
        false
    }

    fn notify(&mut self, _: Notification) {}
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [directory, account_count, rate, expiry_ms] = &arguments[..] else {
        return Err("expected DIRECTORY ACCOUNTS RATE EXPIRY_MS".into());
    };
    let (account_count, rate, expiry_ms): (u64, u64, u64) =
        (account_count.parse()?, rate.parse()?, expiry_ms.parse()?);
    let mut chain = TestChain::with_current_rules(account_count, build_parameters());
    chain.balances = Vec::new();
    let disk: Arc<dyn Disk> = Arc::new(OsDisk::open(directory)?);
    let options = Options { avoids_opening_balances: true, ..Options::default() };
    let interval = options.snapshot_interval * 3 / 4;
    let Engine { mut actors, storage } = open_engine::<Ledger>(Setup {
        disk,
        genesis: &chain.genesis,
        load_balances: &|| Err("the snapshot actor needs no balances".to_owned()),
        keyring: Keyring(Vec::new()),
        options,
        randomness: Randomness::from_seed(1),
    })?;

    let mut randomness = Randomness::from_seed(1);
    let mut commit_transfers = |chain: &mut TestChain, transfer_count: u64| {
        for _ in 0..transfer_count / BLOCK_LENGTH {
            let transfers = Vec::from_iter((0..BLOCK_LENGTH).map(|_| {
                let [sender, recipient] = [(); 2].map(|()| randomness.sample_u64() % account_count);
                let mut transfer = chain.build_transaction(sender, build_transfer(recipient, 1));
                transfer.body.expires_at_ms = chain.time_ms + expiry_ms;
                transfer
            }));
            chain.commit_block(transfers, None);
            chain.time_ms += BLOCK_LENGTH * 1000 / rate - 1;
            chain.history.clear();
        }
    };
    commit_transfers(&mut chain, rate * expiry_ms / 1000);
    let (mut files, mut durations) = (Vec::<SnapshotFile>::new(), Vec::new());
    while files.is_empty()
        || accepts_increment(&files, chain.ledger.get_replay_window_bytes() as u64)
    {
        commit_transfers(&mut chain, interval);
        let (checkpoint, signature) = (chain.ledger.compute_checkpoint(), Default::default());
        let checkpoint = SignedCheckpoint { checkpoint, signature };
        let signed = SignedSnapshot { snapshot: chain.ledger.take_snapshot(), checkpoint };
        let started_at = Instant::now();
        actors.snapshots.handle_input(SnapshotsInput::Persist(Box::new(signed)), &mut IdleHost)?;
        actors.snapshots.poll(&mut IdleHost)?;
        durations.push(started_at.elapsed());
        files = storage.snapshots.list_files()?;
        assert_eq!(files.len(), durations.len(), "each snapshot is a further file");
    }
    let total_bytes: u64 = files.iter().map(|file| file.byte_count).sum();
    let transfer_bytes = total_bytes as f64 / (files.len() as u64 * interval) as f64;
    println!(
        "a base of {} MB in {:.1?}, and {} increments of {:.1} MB in {:.2?} each: {} MB on disk",
        files[0].byte_count / 1_000_000,
        durations[0],
        files.len() - 1,
        (total_bytes - files[0].byte_count) as f64 / 1e6 / (files.len() - 1) as f64,
        durations[1..].iter().sum::<Duration>() / (files.len() - 1) as u32,
        total_bytes / 1_000_000,
    );
    let daily_gigabytes = transfer_bytes * (rate * 86_400) as f64 / 1e9;
    println!("{transfer_bytes:.0} bytes for each transfer, or {daily_gigabytes:.1} GB a day");

    let (genesis, expected) = (chain.genesis.clone(), chain.ledger.compute_checkpoint());
    drop((actors, chain));
    for _ in 0..3 {
        let started_at = Instant::now();
        let loaded =
            load_snapshot::<Ledger>(&storage, &genesis, None)?.ok_or("no snapshot loads")?;
        println!("loaded {} files in {:.2?}", loaded.files.len(), started_at.elapsed());
        assert_eq!(loaded.chain.compute_checkpoint(), expected);
    }
    Ok(())
}
