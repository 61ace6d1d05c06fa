//! Joins, leaves and stake changes at seeded times of each epoch.
//!
//! The times span the epoch and the start of its handoff. A joiner is started shortly before its
//! join is sent. A leaver is released once its status says that it has retired.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use handoff_crypto::SigningKey;
use handoff_types::{Action, Epoch, Nonce, Outcome, Randomness, Rejection, Stake, TransactionBody};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use serde::Deserialize;
use tokio::task::JoinSet;

use crate::accounts::OWNER_BALANCE;
use crate::{Acknowledgement, Event, EventKind, Network, Node, SubmissionKind, derive_generator};

/// The most that a joiner's start precedes its join.
const MAX_JOIN_LEAD_US: u64 = 2_000_000;
/// The most that a change is scheduled after the freeze is due.
const MAX_OVERLAP_US: u64 = 1_000_000;
/// New stake is proven after at most this many epoch starts.
const MAX_RETRY_COUNT: usize = 3;
const RETIREMENT_POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LeaveOrder {
    #[default]
    Random,
    /// Lowest node index first, so the genesis validators leave before any other.
    Oldest,
}

/// The counts are per epoch.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ChurnSettings {
    pub joins: u16,
    pub leaves: u16,
    pub stake_changes: u16,
    pub leave_order: LeaveOrder,
    /// Keeps a leaver running until its status says that its disk is removable, then deletes it.
    pub delete_disks: bool,
}

impl ChurnSettings {
    /// Whether a chain of equal validators, `absent_count` of them down, accepts this churn under
    /// its stake limits. Joins count twice, since those of two epochs can be unproven at once.
    pub fn fits_stake_limits(&self, validator_count: usize, absent_count: usize) -> bool {
        let [joins, leaves, stake_changes] =
            [self.joins, self.leaves, self.stake_changes].map(usize::from);
        joins + leaves + stake_changes == 0
            || 3 * (2 * joins + absent_count) + 2 * stake_changes + leaves < validator_count + joins
    }
}

/// Where joiners come from and where leavers go.
pub trait NodePool: Send + Sync + 'static {
    /// Returns a running node that is in no validator set, or `None` if there is none left.
    fn acquire_node(&self) -> impl Future<Output = Result<Option<Arc<Node>>>> + Send;

    fn release_node(
        &self,
        node: Arc<Node>,
        delete_disk: bool,
    ) -> impl Future<Output = Result<()>> + Send;
}

struct Churn<P> {
    network: Arc<Network>,
    pool: Arc<P>,
    settings: ChurnSettings,
    /// The number of joins and leaves that wait for the stake limits. No epoch is planned meanwhile.
    deferred_count: AtomicUsize,
}

/// Plans the changes of each of `epochs` when it starts. Returns when all have been carried out.
pub async fn run_churn<P: NodePool>(
    network: Arc<Network>,
    pool: Arc<P>,
    settings: ChurnSettings,
    epochs: Range<u64>,
) -> Result<()> {
    let churn = Arc::new(Churn { network, pool, settings, deferred_count: AtomicUsize::new(0) });
    let mut tasks = JoinSet::new();
    let mut epoch = Epoch(epochs.start);
    while epoch.0 < epochs.end || !tasks.is_empty() {
        let start = churn.network.wait_for_event(Event::new(epoch, EventKind::EpochStart));
        tokio::select! {
            Some(result) = tasks.join_next() => result??,
            _ = start, if epoch.0 < epochs.end => {
                if churn.deferred_count.load(Relaxed) == 0 {
                    churn.plan_epoch(epoch, epoch.0 - epochs.start, &mut tasks).await;
                }
                epoch = epoch.next();
            }
        }
    }
    Ok(())
}

impl<P: NodePool> Churn<P> {
    async fn plan_epoch(
        self: &Arc<Self>,
        epoch: Epoch,
        index: u64,
        tasks: &mut JoinSet<Result<()>>,
    ) {
        let duration_us = self.network.get_epoch_duration_us();
        let end_us =
            self.network.predict_freeze_us(epoch).await + MAX_OVERLAP_US.min(duration_us / 4);
        let start_us = self.network.clock.get_time_us();
        let span_us = end_us.saturating_sub(start_us) as f64;
        let generator = &mut derive_generator(self.network.keys.seed, "churn", index);
        let sample_time = |generator: &mut crate::Generator| {
            start_us + (generator.random::<f64>() * span_us) as u64
        };

        let mut members = self.network.list_nodes();
        members.retain(|node| {
            let membership = node.membership.lock();
            membership.get_stake(epoch).0 > 0
                && membership.get_pending_stake().0 > 0
                && !membership.is_leaving
        });
        let mut stakes: Vec<_> =
            members.iter().map(|node| node.membership.lock().get_stake(epoch)).collect();
        stakes.sort_unstable();
        let median_stake = stakes.get(stakes.len() / 2).copied().unwrap_or(Stake(1));

        for _ in 0..self.settings.joins {
            let stake = scale_stake(median_stake, generator.random_range(0.9..1.1));
            let lead_us = MAX_JOIN_LEAD_US.min(duration_us / 4);
            let time_us = sample_time(generator).max(start_us + lead_us);
            tasks.spawn(self.clone().add_validator(time_us - lead_us, time_us, stake));
        }
        if self.settings.leave_order == LeaveOrder::Random {
            members.shuffle(generator);
        }
        let unpinned = members.extract_if(.., |node| !node.membership.lock().is_pinned);
        for node in unpinned.take(self.settings.leaves.into()) {
            node.membership.lock().is_leaving = true;
            tasks.spawn(self.clone().remove_validator(sample_time(generator), node));
        }
        for _ in 0..self.settings.stake_changes {
            let Some(node) = members.choose(generator).cloned() else { break };
            // Log-uniform, so that halving and doubling are equally likely.
            let factor = generator.random_range(-1.0..=1.0f64).exp2();
            tasks.spawn(self.clone().change_stake(sample_time(generator), node, factor));
        }
    }

    async fn submit_action(&self, key: &SigningKey, action: Action) -> Option<Acknowledgement> {
        let time_us = self.network.clock.get_time_us();
        let kind = match action.is_stake_change() {
            true => SubmissionKind::StakeChange,
            false => SubmissionKind::Funding,
        };
        let body = TransactionBody {
            sender: key.get_public_key(),
            nonce: Nonce(rand::random()),
            expires_at_ms: self.network.compute_expiry_ms(time_us),
            action,
        };
        self.network
            .submit_transaction(&body.sign(&self.network.chain_id, key), kind, time_us)
            .await
    }

    /// Submits `action` again in each of the next epochs, while the stake limits reject it.
    async fn retry_limited_action(
        &self,
        key: &SigningKey,
        action: &Action,
        mut result: Acknowledgement,
    ) -> Option<Acknowledgement> {
        for _ in 0..MAX_RETRY_COUNT {
            if result.outcome != Outcome::Rejected(Rejection::TooMuchUnprovenStake) {
                break;
            }
            self.deferred_count.fetch_add(1, Relaxed);
            self.network
                .wait_for_event(Event::new(result.epoch.next(), EventKind::EpochStart))
                .await;
            let retried = self.submit_action(key, action.clone()).await;
            self.deferred_count.fetch_sub(1, Relaxed);
            result = retried?;
        }
        Some(result)
    }

    /// Returns the effective epoch if the change is acknowledged as accepted.
    async fn submit_change(&self, node: &Node, action: Action, stake: Stake) -> Option<Epoch> {
        let key = self.network.keys.derive_owner_key(node.index);
        let mut result = self.submit_action(&key, action.clone()).await;
        if !matches!(action, Action::SetStake { .. }) {
            result = self.retry_limited_action(&key, &action, result?).await;
        }
        let Acknowledgement { position, outcome, .. } = result?;
        let effective_epoch = match outcome {
            Outcome::StakeChanged { effective_epoch } => effective_epoch,
            Outcome::Displaced { effective_epoch, account } => {
                for displaced in
                    self.network.list_nodes().iter().filter(|node| node.account == account)
                {
                    displaced.membership.lock().record_displacement(effective_epoch, position);
                }
                effective_epoch
            }
            _ => return None,
        };
        node.membership.lock().record_stake(effective_epoch, position, stake);
        Some(effective_epoch)
    }

    async fn add_validator(
        self: Arc<Self>,
        start_us: u64,
        join_us: u64,
        stake: Stake,
    ) -> Result<()> {
        let Network { clock, keys, chain_id, .. } = *self.network;
        clock.sleep_until(start_us).await;
        let Some(node) = self.pool.acquire_node().await? else { return Ok(()) };
        node.membership.lock().is_joining = true;
        let funding = Action::Transfer {
            recipient: node.account,
            amount: OWNER_BALANCE,
            reference: String::new(),
        };
        self.submit_action(&keys.derive_treasury_key(), funding).await;
        let randomness = &mut Randomness::from_os();
        let proven_keys =
            keys.derive_online_keys(node.index).prove_keys(&chain_id, &node.account, randomness);
        clock.sleep_until(join_us).await;
        self.network.add_nodes([node.clone()])?;
        let address = node.peer_address.clone();
        // A node whose join fails stays as an observer: an unresolved join may yet commit.
        self.submit_change(
            &node,
            Action::Join { stake, keys: Box::new(proven_keys), address },
            stake,
        )
        .await;
        node.membership.lock().is_joining = false;
        Ok(())
    }

    async fn remove_validator(self: Arc<Self>, time_us: u64, node: Arc<Node>) -> Result<()> {
        self.network.clock.sleep_until(time_us).await;
        if let Some(effective_epoch) = self.submit_change(&node, Action::Leave {}, Stake(0)).await {
            self.network.wait_for_event(Event::new(effective_epoch, EventKind::EpochStart)).await;
            let delete_disk = self.settings.delete_disks;
            let can_stop = |status: handoff_api::Status| {
                status.local_epoch >= effective_epoch
                    && status.has_retired
                    && (status.is_disk_removable || !delete_disk)
            };
            while !node.client.get_status().await.is_ok_and(can_stop) {
                tokio::time::sleep(RETIREMENT_POLL_INTERVAL).await;
            }
            self.pool.release_node(node.clone(), delete_disk).await?;
        }
        node.membership.lock().is_leaving = false;
        Ok(())
    }

    async fn change_stake(
        self: Arc<Self>,
        time_us: u64,
        node: Arc<Node>,
        factor: f64,
    ) -> Result<()> {
        self.network.clock.sleep_until(time_us).await;
        let stake = scale_stake(node.membership.lock().get_pending_stake(), factor);
        self.submit_change(&node, Action::SetStake { stake }, stake).await;
        Ok(())
    }
}

/// Saturates at 1 and at the largest stake.
fn scale_stake(stake: Stake, factor: f64) -> Stake {
    Stake(((stake.0 as f64 * factor).round() as u64).max(1))
}
