//! Open-loop load: Poisson arrivals of signed transfers between Zipf-distributed accounts.
//!
//! Arrival times never depend on responses. Past the limit of transfers in flight an arrival is sent
//! late, and its latency still counts from its scheduled time. One that would leave with less than
//! half of its validity is recorded as unacknowledged instead, so that a backlog always drains.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use handoff_api::{BatchItem, ErrorCode, MAX_BATCH_SIZE};
use handoff_client::Client;
use handoff_types::{
    AccountId, Action, Amount, Epoch, Nonce, Transaction, TransactionBody, TransactionId,
};
use parking_lot::Mutex;
use rand::RngExt;
use rand_distr::{Exp1, Zipf};
use rayon::prelude::{IntoParallelIterator, ParallelIterator};
use serde::Deserialize;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::task::JoinSet;

use crate::distribution::check_exponent;
use crate::load_key::LoadKey;
use crate::workers::Dispatcher;
use crate::{
    Event, EventKind, Generator, Network, Percentiles, Submission, SubmissionKind, derive_generator,
};

const MAX_RATE: f64 = 1e7;
const MAX_ACCOUNTS: u64 = 1_000_000_000;
/// The keys of the most popular accounts are derived before the load starts.
const CACHED_KEY_COUNT: u64 = 1 << 17;
/// The transfers in flight are limited to this many seconds of the highest rate, or to the count.
const IN_FLIGHT_SECONDS: f64 = 4.0;
const MIN_IN_FLIGHT_LIMIT: u32 = 200_000;
/// The send delay of one in this many requests is recorded.
const SEND_DELAY_SAMPLING: u64 = 32;
const MAX_AMOUNT: u128 = 1000;
/// Above every load account's balance.
const OVERDRAFT_AMOUNT: Amount = Amount(1 << 100);

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LoadSettings {
    /// Arrivals per second, invalid ones included.
    pub rate: f64,
    /// Checked reads per second, which `handoff-bench` sends beside the transfers.
    pub read_rate: f64,
    pub accounts: u64,
    pub sender_zipf: f64,
    pub recipient_zipf: f64,
    pub resubmit_fraction: f64,
    pub invalid_fraction: f64,
    /// How many consecutive arrivals share a request. The wait for the last counts as latency.
    pub batch_size: usize,
    /// From a transfer's arrival to its expiry. The default is the SDK's.
    pub expiry_ms: Option<u32>,
    /// If `false`, a transfer that its first node refuses as `overloaded` is not sent again.
    pub retry_overloaded: bool,
    #[serde(rename = "burst")]
    pub bursts: Vec<Burst>,
    /// Replaces each transfer by an action of another application, given a random number.
    #[serde(skip)]
    pub build_action: Option<fn(u64) -> Action>,
}

impl Default for LoadSettings {
    fn default() -> Self {
        Self {
            rate: 100.0,
            read_rate: 0.0,
            accounts: 1000,
            sender_zipf: 1.0,
            recipient_zipf: 1.1,
            resubmit_fraction: 0.0,
            invalid_fraction: 0.0,
            batch_size: 1,
            expiry_ms: None,
            retry_overloaded: true,
            bursts: Vec::new(),
            build_action: None,
        }
    }
}

/// Replaces the base rate for a while. Of overlapping bursts, the one that started last applies.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    pub epoch: Epoch,
    pub at: EventKind,
    #[serde(default)]
    pub offset_ms: i64,
    pub duration_ms: u32,
    pub rate: f64,
}

fn check_range(name: &str, value: f64, min: f64, max: f64) -> Result<()> {
    ensure!((min..=max).contains(&value), "{name} is {value}, expected {min} to {max}");
    Ok(())
}

impl LoadSettings {
    fn get_max_rate(&self) -> f64 {
        self.bursts.iter().map(|burst| burst.rate).fold(self.rate, f64::max)
    }

    pub fn validate(&self, handoff_count: u64) -> Result<()> {
        check_range("load.rate", self.rate, 0.0, MAX_RATE)?;
        check_range("load.read_rate", self.read_rate, 0.0, MAX_RATE)?;
        check_range("load.accounts", self.accounts as f64, 1.0, MAX_ACCOUNTS as f64)?;
        check_range("load.resubmit_fraction", self.resubmit_fraction, 0.0, 1.0)?;
        check_range("load.invalid_fraction", self.invalid_fraction, 0.0, 1.0)?;
        check_range("load.batch_size", self.batch_size as f64, 1.0, MAX_BATCH_SIZE as f64)?;
        check_exponent("load.sender_zipf", self.sender_zipf)?;
        check_exponent("load.recipient_zipf", self.recipient_zipf)?;
        for (burst, number) in self.bursts.iter().zip(1..) {
            let trigger =
                Event::new(burst.epoch, burst.at).check_trigger(burst.offset_ms, handoff_count);
            (trigger.and(check_range("rate", burst.rate, 0.0, MAX_RATE)))
                .with_context(|| format!("load.burst {number}"))?;
        }
        Ok(())
    }
}

/// Which of `count` equal and independent parts of the load a driver offers.
#[derive(Clone, Copy, Debug)]
pub struct LoadShare {
    pub index: u16,
    pub count: u16,
}

impl LoadShare {
    pub const WHOLE: Self = Self { index: 0, count: 1 };
    pub const MAX_COUNT: u16 = 256;
}

/// A transfer before it is signed.
struct Arrival {
    scheduled_us: u64,
    kind: SubmissionKind,
    sender_index: u64,
    recipient_index: u64,
    amount: Amount,
    nonce: Nonce,
    is_resubmitted: bool,
}

/// The arrivals that share a request, and their part of the limit on the transfers in flight.
type Request = (Vec<Arrival>, OwnedSemaphorePermit);

/// The rate from `time_us` on. `None` ends the load.
struct RateChange {
    time_us: u64,
    rate: Option<f64>,
}

pub struct Load {
    network: Arc<Network>,
    /// The rates are those of this share.
    settings: LoadSettings,
    share_index: u16,
    senders: Zipf<f64>,
    recipients: Zipf<f64>,
    key_cache: Vec<LoadKey>,
    /// From a request's last arrival to its sending, for a sample of the requests.
    send_delays_us: Mutex<Vec<u64>>,
}

impl Load {
    pub fn new(
        network: Arc<Network>,
        mut settings: LoadSettings,
        share: LoadShare,
    ) -> Result<Self> {
        settings.rate /= f64::from(share.count);
        settings.bursts.iter_mut().for_each(|burst| burst.rate /= f64::from(share.count));
        let cached_indices = (0..settings.accounts.min(CACHED_KEY_COUNT)).into_par_iter();
        let key_cache =
            cached_indices.map(|index| network.keys.derive_load_signer(index)).collect();
        Ok(Self {
            network,
            share_index: share.index,
            senders: Zipf::new(settings.accounts as f64, settings.sender_zipf)?,
            recipients: Zipf::new(settings.accounts as f64, settings.recipient_zipf)?,
            key_cache,
            settings,
            send_delays_us: Mutex::default(),
        })
    }

    fn get_key(&self, account_index: u64) -> LoadKey {
        let cached_key = self.key_cache.get(account_index as usize).copied();
        cached_key.unwrap_or_else(|| self.network.keys.derive_load_signer(account_index))
    }

    /// Samples an account with the popularity that it has as a recipient.
    pub fn sample_account(&self, generator: &mut Generator) -> AccountId {
        self.get_key(generator.sample(self.recipients) as u64 - 1).account
    }

    /// How late requests left this process. A high value means that it was short of CPU.
    pub fn summarize_send_delays(&self) -> Percentiles {
        Percentiles::compute(self.send_delays_us.lock().iter().copied())
    }

    fn sample_arrival(&self, scheduled_us: u64, generator: &mut Generator) -> Arrival {
        let kind = match generator.random_bool(self.settings.invalid_fraction) {
            false => SubmissionKind::Transfer,
            true if generator.random() => SubmissionKind::Overdraft,
            true => SubmissionKind::BadSignature,
        };
        Arrival {
            scheduled_us,
            kind,
            sender_index: generator.sample(self.senders) as u64 - 1,
            recipient_index: generator.sample(self.recipients) as u64 - 1,
            amount: match kind {
                SubmissionKind::Overdraft => OVERDRAFT_AMOUNT,
                _ => Amount(generator.random_range(1..=MAX_AMOUNT)),
            },
            nonce: Nonce(generator.random()),
            is_resubmitted: kind == SubmissionKind::Transfer
                && generator.random_bool(self.settings.resubmit_fraction),
        }
    }

    fn sign_transfer(&self, arrival: &Arrival) -> Transaction {
        let key = self.get_key(arrival.sender_index);
        let recipient = self.get_key(arrival.recipient_index).account;
        let body = TransactionBody {
            sender: key.account,
            nonce: arrival.nonce,
            expires_at_ms: match self.settings.expiry_ms {
                Some(expiry_ms) => {
                    self.network.clock.convert_to_unix_ms(arrival.scheduled_us)
                        + u64::from(expiry_ms)
                }
                None => self.network.compute_expiry_ms(arrival.scheduled_us),
            },
            action: match self.settings.build_action {
                Some(build_action) => build_action(arrival.nonce.0),
                None => {
                    Action::Transfer { recipient, amount: arrival.amount, reference: String::new() }
                }
            },
        };
        let mut transaction = key.sign_body(&self.network.chain_id, body);
        if arrival.kind == SubmissionKind::BadSignature {
            transaction.signature.0[40] ^= 1;
        }
        transaction
    }

    async fn submit_with_failover(
        &self,
        client: &Client,
        arrivals: impl Iterator<Item = &Arrival>,
        transfers: &[Transaction],
    ) {
        let network = &self.network;
        // An invalid transfer delays the call's return, but not the other transfers' acknowledgements.
        let acknowledgement_times_us = Mutex::new(vec![None; transfers.len()]);
        let record_times = |indices: &[usize]| {
            let (now_us, mut times_us) =
                (network.clock.get_time_us(), acknowledgement_times_us.lock());
            indices.iter().for_each(|index| times_us[*index] = Some(now_us));
        };
        let results = client.submit_batch_with_observer(transfers, record_times).await;
        let (now_us, times_us) =
            (network.clock.get_time_us(), acknowledgement_times_us.into_inner());
        let records = arrivals.zip(transfers).zip(results).zip(times_us).map(
            |(((arrival, transfer), result), time_us)| {
                let id = transfer.body.compute_id(&network.chain_id);
                let times_us = arrival.scheduled_us..time_us.unwrap_or(now_us);
                Submission::new(id, arrival.kind, times_us, result.ok())
            },
        );
        let records = Vec::from_iter(records);
        network.submissions.lock().extend(records);
    }

    /// Sends one request, and takes `overloaded` as final. Only other failures are retried.
    async fn submit_once(&self, client: &Client, arrivals: &[Arrival], transfers: &[Transaction]) {
        let network = &self.network;
        let mut results: Vec<Result<_, Option<ErrorCode>>> = match (client.select_node(), transfers)
        {
            (None, _) => Vec::new(),
            (Some(node), [transfer]) => {
                vec![
                    node.submit_transaction(transfer)
                        .await
                        .map(Some)
                        .map_err(|error| error.get_code()),
                ]
            }
            (Some(node), _) => match node.submit_batch(transfers.to_vec()).await {
                Ok(items) => {
                    let results = items.into_iter().map(BatchItem::into_result);
                    results
                        .map(|result| Ok(result.map_err(|error| error.code)?.get_commit()))
                        .collect()
                }
                Err(error) => vec![Err(error.get_code()); transfers.len()],
            },
        };
        results.resize(transfers.len(), Ok(None));
        let (mut open_arrivals, mut open_transfers) = (Vec::new(), Vec::new());
        let (now_us, mut records) =
            (network.clock.get_time_us(), Vec::with_capacity(results.len()));
        for ((arrival, transfer), result) in arrivals.iter().zip(transfers).zip(results) {
            let is_refused = result == Err(Some(ErrorCode::Overloaded));
            let commit = result.ok().flatten();
            if commit.is_none() && !is_refused {
                open_arrivals.push(arrival);
                open_transfers.push(transfer.clone());
                continue;
            }
            let kind = match arrival.kind {
                SubmissionKind::Transfer if is_refused => SubmissionKind::Refused,
                kind => kind,
            };
            let id = transfer.body.compute_id(&network.chain_id);
            records.push(Submission::new(id, kind, arrival.scheduled_us..now_us, commit));
        }
        network.submissions.lock().extend(records);
        self.submit_with_failover(client, open_arrivals.into_iter(), &open_transfers).await;
    }

    /// Half of the resubmissions race with the original, and half follow its acknowledgement.
    /// `arrivals` is not empty.
    async fn submit_arrivals(&self, client: &Client, arrivals: Vec<Arrival>) {
        let network = &self.network;
        let (now_us, oldest_us) = (network.clock.get_time_us(), arrivals[0].scheduled_us);
        let newest_us = arrivals[arrivals.len() - 1].scheduled_us;
        if arrivals[0].nonce.0 < u64::MAX / SEND_DELAY_SAMPLING {
            self.send_delays_us.lock().push(now_us.saturating_sub(newest_us));
        }
        if now_us.saturating_sub(oldest_us) / 1000 > network.get_validity_ms() / 2 {
            for Arrival { kind, scheduled_us, .. } in arrivals {
                network.record_submission(TransactionId::default(), kind, scheduled_us, None);
            }
            return;
        }
        let transfers: Vec<_> =
            arrivals.iter().map(|arrival| self.sign_transfer(arrival)).collect();
        let resubmit = async |parity: u64| {
            for (arrival, transfer) in arrivals.iter().zip(&transfers) {
                if arrival.is_resubmitted && arrival.nonce.0 % 2 == parity {
                    let kind = SubmissionKind::Resubmission;
                    Box::pin(network.submit_with_client(
                        client,
                        transfer,
                        kind,
                        arrival.scheduled_us,
                    ))
                    .await;
                }
            }
        };
        let submit = async {
            if !self.settings.retry_overloaded {
                return Box::pin(self.submit_once(client, &arrivals, &transfers)).await;
            }
            if let ([arrival], [transfer]) = (&arrivals[..], &transfers[..]) {
                network
                    .submit_with_client(client, transfer, arrival.kind, arrival.scheduled_us)
                    .await;
                return;
            }
            Box::pin(self.submit_with_failover(client, arrivals.iter(), &transfers)).await;
        };
        tokio::join!(biased; submit, resubmit(0));
        resubmit(1).await;
    }

    /// Offers load until `stop` and every burst have ended, then waits for every response. Bursts
    /// count epochs from `first_epoch`. Returns the interval in which load was offered.
    pub async fn run_load(
        self: &Arc<Self>,
        first_epoch: Epoch,
        stop: impl Future<Output = ()>,
    ) -> Result<std::ops::Range<u64>> {
        let clock = self.network.clock;
        let start_us = clock.get_time_us();
        let (sender, receiver) = mpsc::unbounded_channel();
        let generator = self.clone().spawn_generator(start_us, receiver)?;
        let active_bursts = Arc::new(Mutex::new(Vec::new()));
        let run_burst = |(index, burst): (usize, Burst)| {
            let (load, sender, active_bursts) =
                (self.clone(), sender.clone(), active_bursts.clone());
            async move {
                let update_rate = |is_active| {
                    let mut active = active_bursts.lock();
                    active.retain(|(other_index, _)| *other_index != index);
                    active.extend(Some((index, burst.rate)).filter(|_| is_active));
                    let rate = active.last().map_or(load.settings.rate, |(_, rate)| *rate);
                    sender.send(RateChange { time_us: clock.get_time_us(), rate: Some(rate) }).ok();
                };
                let event = Event::new(Epoch(first_epoch.0 + burst.epoch.0), burst.at);
                let time_us = load.network.wait_for_trigger(event, burst.offset_ms).await;
                update_rate(true);
                clock.sleep_until(time_us + u64::from(burst.duration_ms) * 1000).await;
                update_rate(false);
            }
        };
        let bursts: JoinSet<()> =
            self.settings.bursts.iter().cloned().enumerate().map(run_burst).collect();
        stop.await;
        bursts.join_all().await;
        let end_us = clock.get_time_us();
        sender.send(RateChange { time_us: end_us, rate: None }).ok();
        generator.await??;
        Ok(start_us..end_us)
    }

    /// The generator has a thread of its own. As a task it would wait behind the requests that it
    /// had spawned on its worker: see `journal/decisions/benchmark-harness.md`.
    fn spawn_generator(
        self: Arc<Self>,
        start_us: u64,
        changes: mpsc::UnboundedReceiver<RateChange>,
    ) -> Result<oneshot::Receiver<Result<()>>> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
        let (sender, receiver) = oneshot::channel();
        let request_rate = self.settings.get_max_rate() / self.settings.batch_size as f64;
        let dispatcher = Dispatcher::start(&self.network, request_rate)?;
        let generate = self.generate_arrivals(dispatcher, start_us, changes);
        let run = move || sender.send(runtime.block_on(generate));
        std::thread::Builder::new().name("arrivals".into()).spawn(run)?;
        Ok(receiver)
    }

    async fn generate_arrivals(
        self: Arc<Self>,
        mut dispatcher: Dispatcher<Request>,
        start_us: u64,
        mut changes: mpsc::UnboundedReceiver<RateChange>,
    ) -> Result<()> {
        let max_rate = self.settings.get_max_rate();
        let in_flight_limit = MIN_IN_FLIGHT_LIMIT.max((max_rate * IN_FLIGHT_SECONDS) as u32);
        let in_flight = Arc::new(Semaphore::new(in_flight_limit as usize));
        let clock = self.network.clock;
        let mut generator =
            derive_generator(self.network.keys.seed, "load", self.share_index.into());
        let (mut time_us, mut rate) = (start_us as f64, Some(self.settings.rate));
        let (mut next_change, mut batch) = (None, Vec::new());
        let load = self.clone();
        let send_request = move |client, (arrivals, permit): Request| {
            let load = load.clone();
            async move {
                load.submit_arrivals(&client, arrivals).await;
                drop(permit);
            }
        };
        while let Some(current_rate) = rate {
            let arrival_us = time_us + 1e6 * generator.sample::<f64, _>(Exp1) / current_rate;
            if next_change.is_none() {
                if current_rate == 0.0 || arrival_us.ceil() as u64 > clock.get_time_us() {
                    dispatcher.spawn_requests(&send_request);
                }
                next_change = tokio::select! {
                    biased;
                    change = changes.recv() => Some(change.context("the load was cancelled")?),
                    () = clock.sleep_until(arrival_us.ceil() as u64), if current_rate > 0.0 => None,
                };
            }
            match next_change.take_if(|change| change.time_us as f64 <= arrival_us) {
                Some(change) => (time_us, rate) = (change.time_us as f64, change.rate),
                None => {
                    time_us = arrival_us;
                    batch.push(self.sample_arrival(time_us as u64, &mut generator));
                    if batch.len() < self.settings.batch_size {
                        continue;
                    }
                }
            }
            if !batch.is_empty() {
                let permit = in_flight.clone().acquire_many_owned(batch.len() as u32).await?;
                let transfer_count = batch.len();
                if dispatcher.add_request((std::mem::take(&mut batch), permit), transfer_count) {
                    dispatcher.spawn_requests(&send_request);
                }
            }
        }
        dispatcher.spawn_requests(&send_request);
        drop(in_flight.acquire_many(in_flight_limit).await?);
        Ok(())
    }
}
