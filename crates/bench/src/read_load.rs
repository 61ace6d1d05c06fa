//! The reads of `load.read_rate`: balances, look-ups of ids and pages, with every response checked.
//!
//! They have their own threads and connections, as other clients would.

use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Result;
use handoff_api::{ReceiptPage, TransactionStatus};
use handoff_client::{ClientError, NodeClient, Protocol};
use handoff_devnet::{
    Acknowledgement, Generator, Percentiles, Submission, derive_generator, describe_error,
};
use handoff_types::{AccountId, LogEntry, Position, TransactionId, merkle};
use parking_lot::Mutex;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;

use crate::history::{BalanceResponse, Read};
use crate::probes::{Probes, READ_TIMEOUT};

/// One thread offers up to this many reads a second.
const RATE_PER_THREAD: f64 = 20_000.0;
const MAX_THREAD_COUNT: usize = 16;
/// Of one thread. A further read is not sent.
const MAX_OPEN_READS: usize = 4096;
const SEND_INTERVAL: Duration = Duration::from_millis(1);
/// How often a thread learns of joined and removed nodes.
const NODE_LIST_INTERVAL_US: u64 = 1_000_000;
const PAGE_SIZE: usize = 100;
/// So an unknown id cannot be `expired`.
const UNKNOWN_ID_VALIDITY_MS: u64 = 60_000;

enum Request {
    Balance(AccountId),
    AcknowledgedId(TransactionId, Acknowledgement),
    UnknownId(TransactionId),
    LogPage(Position),
    ProvedPage(Position),
}

pub struct ReadLoad {
    probes: Arc<Probes>,
    /// Of the served reads, from their scheduled times.
    latencies_us: Mutex<Vec<u64>>,
    unsent_count: AtomicUsize,
}

/// The reads continue until this is dropped.
pub struct ReadThreads(Vec<Runtime>);

impl Drop for ReadThreads {
    fn drop(&mut self) {
        self.0.drain(..).for_each(Runtime::shutdown_background);
    }
}

impl ReadLoad {
    pub fn new(probes: Arc<Probes>) -> Arc<Self> {
        Arc::new(Self { probes, latencies_us: Mutex::default(), unsent_count: AtomicUsize::new(0) })
    }

    pub fn start_threads(self: &Arc<Self>, rate: f64) -> Result<ReadThreads> {
        let thread_count = ((rate / RATE_PER_THREAD).ceil() as usize).min(MAX_THREAD_COUNT);
        let mut threads = ReadThreads(Vec::new());
        for index in 0..thread_count {
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            let runtime = builder.worker_threads(1).thread_name("reads").enable_all().build()?;
            runtime.spawn(self.clone().send_reads(index as u64, rate / thread_count as f64));
            threads.0.push(runtime);
        }
        Ok(threads)
    }

    pub fn summarize_latencies(&self) -> Percentiles {
        Percentiles::compute(self.latencies_us.lock().iter().copied())
    }

    pub fn get_unsent_count(&self) -> usize {
        self.unsent_count.load(Ordering::Relaxed)
    }

    fn sample_acknowledged(
        &self,
        generator: &mut Generator,
    ) -> Option<(TransactionId, Acknowledgement)> {
        let Submission { id, acknowledgement, .. } =
            self.probes.network.submissions.lock().choose(generator)?.clone();
        Some((id, acknowledgement?))
    }

    /// `scenarios/README.md` states these proportions.
    fn sample_request(&self, generator: &mut Generator, time_us: u64) -> Request {
        let percentile = generator.random_range(0..100);
        match (percentile, (percentile < 25).then(|| self.sample_acknowledged(generator)).flatten())
        {
            (..3, Some((_, response))) => Request::LogPage(response.position),
            (..5, Some((_, response))) => Request::ProvedPage(response.position),
            (_, Some((id, response))) => Request::AcknowledgedId(id, response),
            (..45, None) => {
                let now_ms = self.probes.network.clock.convert_to_unix_ms(time_us);
                let mut id = TransactionId(generator.random());
                id.0[..6].copy_from_slice(&(now_ms + UNKNOWN_ID_VALIDITY_MS).to_be_bytes()[2..]);
                Request::UnknownId(id)
            }
            (_, None) => Request::Balance(self.probes.load.sample_account(generator)),
        }
    }

    /// Keeps the connections of the nodes that `clients` already has.
    fn list_clients(&self, clients: &[(usize, NodeClient)]) -> Vec<(usize, NodeClient)> {
        let nodes = self.probes.network.list_nodes().into_iter();
        let clients = nodes.filter_map(|node| {
            clients.iter().find(|(index, _)| *index == node.index).cloned().or_else(|| {
                let client =
                    NodeClient::with_protocol(node.client.get_url(), Protocol::Http2).ok()?;
                Some((node.index, client.with_timeout(READ_TIMEOUT)))
            })
        });
        clients.collect()
    }

    async fn send_reads(self: Arc<Self>, thread_index: u64, rate: f64) {
        let (network, open_reads) =
            (&self.probes.network, Arc::new(Semaphore::new(MAX_OPEN_READS)));
        let generator = &mut derive_generator(network.keys.seed, "read load", thread_index);
        let (mut clients, mut list_at_us) = (Vec::new(), 0);
        let mut next_read_us = network.clock.get_time_us() as f64;
        loop {
            let now_us = network.clock.get_time_us();
            if now_us >= list_at_us {
                (clients, list_at_us) =
                    (self.list_clients(&clients), now_us + NODE_LIST_INTERVAL_US);
            }
            while next_read_us <= now_us as f64 {
                let scheduled_us = next_read_us as u64;
                next_read_us -= 1e6 * (1.0 - generator.random::<f64>()).ln() / rate;
                let permit = open_reads.clone().try_acquire_owned().ok();
                let Some((permit, (node_index, client))) =
                    permit.zip(clients.choose(generator).cloned())
                else {
                    self.unsent_count.fetch_add(1, Ordering::Relaxed);
                    continue;
                };
                let (load, request) = (self.clone(), self.sample_request(generator, scheduled_us));
                tokio::spawn(async move {
                    let result = load.send_request(node_index, &client, request).await;
                    load.record_result(result, scheduled_us);
                    drop(permit);
                });
            }
            tokio::time::sleep(SEND_INTERVAL).await;
        }
    }

    fn record_result(&self, result: Result<(), ClientError>, scheduled_us: u64) {
        match result {
            Ok(()) => self
                .latencies_us
                .lock()
                .push(self.probes.network.clock.get_time_us() - scheduled_us),
            Err(error) => {
                *self.probes.refusals.lock().entry(describe_error(&error)).or_default() += 1
            }
        }
    }

    /// Checks the response, or records it for the check against the final log.
    async fn send_request(
        &self,
        node_index: usize,
        client: &NodeClient,
        request: Request,
    ) -> Result<(), ClientError> {
        let (clock, history) = (self.probes.network.clock, &self.probes.history);
        let result = match request {
            Request::Balance(account) => {
                let sent_us = clock.get_time_us();
                let info = client.get_account(&account).await?;
                let response = Some(BalanceResponse {
                    account,
                    balance: info.balance,
                    log_size: info.log_size,
                });
                let read = Read { node_index, sent_us, received_us: clock.get_time_us(), response };
                history.lock().balance_reads.push(read);
                Ok(())
            }
            Request::AcknowledgedId(id, Acknowledgement { position, epoch, outcome }) => {
                let expected = handoff_api::Commit::new(id, position, epoch, outcome).into();
                check_status(client.get_transaction(&id).await?, expected)
            }
            Request::UnknownId(id) => {
                check_status(client.get_transaction(&id).await?, TransactionStatus::Unknown { id })
            }
            Request::LogPage(from) => {
                let page = client.get_log(from, PAGE_SIZE, Duration::ZERO).await?;
                let entries = Vec::from_iter(page.entries.into_iter().map(LogEntry::from));
                self.record_page(from, &entries, page.next_position).map(drop)
            }
            Request::ProvedPage(from) => {
                let path = format!("/v1/receipts?from={from}&limit={PAGE_SIZE}");
                self.record_proved_page(from, &client.get_json(&path).await?)
            }
        };
        if let Err(cause) = result {
            history.lock().wrong_responses.push(format!("node {node_index} {cause}"));
        }
        Ok(())
    }

    /// `from` is an acknowledged position, so the page must have it. Returns the leaves.
    fn record_page(
        &self,
        from: Position,
        entries: &[LogEntry],
        next_position: Position,
    ) -> Result<Vec<(u64, handoff_types::Hash)>, String> {
        let leaves = Vec::from_iter(
            entries.iter().map(|entry| (entry.position.0, entry.compute_leaf_hash())),
        );
        let positions = leaves.iter().map(|(position, _)| *position);
        if leaves.is_empty() || !positions.eq(from.0..next_position.0) {
            return Err(format!("served a page that lacks positions {from} to {next_position}"));
        }
        let served_leaves = &mut self.probes.history.lock().served_leaves;
        for (position, leaf_hash) in &leaves {
            match served_leaves.entry(*position) {
                Entry::Vacant(entry) => _ = entry.insert(*leaf_hash),
                Entry::Occupied(entry) if entry.get() == leaf_hash => {}
                Entry::Occupied(_) => {
                    return Err(format!("served a second entry at position {position}"));
                }
            }
        }
        Ok(leaves)
    }

    fn record_proved_page(&self, from: Position, page: &ReceiptPage) -> Result<(), String> {
        let page = page.decode().map_err(|error| format!("served a malformed page: {error}"))?;
        let leaves = self.record_page(from, &page.entries, page.next_position)?;
        let checkpoint = &page.checkpoint.checkpoint;
        if merkle::compute_multiproof_root(&leaves, checkpoint.log_size, &page.proof)
            != Some(checkpoint.log_root)
        {
            return Err(format!("served an invalid multiproof from position {from}"));
        }
        let page_checkpoints = &mut self.probes.history.lock().page_checkpoints;
        if !page_checkpoints.iter().rev().any(|known| *known == page.checkpoint) {
            page_checkpoints.push(page.checkpoint);
        }
        Ok(())
    }
}

fn check_status(actual: TransactionStatus, expected: TransactionStatus) -> Result<(), String> {
    (actual == expected)
        .then_some(())
        .ok_or_else(|| format!("responded with {actual:?}, expected {expected:?}"))
}
