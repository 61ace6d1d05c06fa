//! Deleting old log entries, once the archives confirm that they hold them.
//!
//! Confirmations are claims, and identities are free. So they count only from addresses that the
//! operator has configured, or from more than 1/3 of the stake, which includes an honest validator.
//! Unless the operator lists the archives, two nodes must confirm, so that one may lose its disk.
//! A confirmation counts only if its log root is that of this node's log. An object store from which
//! this node has just read the entries counts like a seed.
//!
//! An epoch is due for deletion only as a whole, because a light client in that epoch may need a
//! consistency proof from any of its checkpoints. A full disk overrides that.
//!
//! A confirmation counts only if this node has dialed the archive's address itself, and expires
//! after three query intervals. A disk counts as full with less than 1 GiB free.

mod audit;
mod copies;
mod horizons;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use handoff_chain::Snapshot;
use handoff_storage::{History, SUBTREE_LENGTH, StorageError};
use handoff_types::{Channel, Epoch, Hash, Peer, Position, PublicKey};

use self::audit::Audit;
use self::horizons::Horizons;
use crate::message::{ArchiveQuery, ArchiveReport};
use crate::requests::Context;
use crate::synchronizer::LocalState;
use crate::{MAX_STORE_COUNT, Message, ObjectStores, StoreReport};

/// Pruning counts as suspended after this many rounds of queries that confirm nothing.
const MAX_UNCONFIRMED_ROUNDS: u32 = 5;
/// The default number of nodes that must hold an entry before another node deletes it.
pub const MIN_COPY_COUNT: usize = 2;

#[derive(Clone, Debug)]
pub struct PruningPolicy {
    pub retained_log_entries: u64,
    pub archives: Archives,
}

/// Who must hold an entry before this node deletes it. Each string is the `host:port` of a seed.
#[derive(Clone, Debug)]
pub enum Archives {
    /// Two among these seeds and the stores, or two or more seeds, stores and validators that have
    /// more than 1/3 of the stake.
    SeedsOrValidators(Vec<String>),
    /// Every one of these nodes, and every store. An empty list is the operator's choice to rely on
    /// no other node.
    Listed(Vec<String>),
}

/// A node that holds the entries from the queried position.
struct Holder {
    peer: Peer,
    queried_position: u64,
    present_end: u64,
    /// Below this position, the holder has also verified each entry that this node held at its query.
    prunable_end: u64,
    audited_positions: Range<u64>,
    /// The identities of the stores that are on the holder's disk.
    local_stores: Vec<Hash>,
    queried_at: Duration,
}

/// A round of queries whose responses have not expired.
struct SentQuery {
    query: ArchiveQuery,
    sent_at: Duration,
    /// What this node's files held at that time, including entries that a read error hid.
    held_ranges: Vec<Range<u64>>,
    /// The recipients that have responded neither to this query nor to a later one.
    pending_recipients: BTreeSet<PublicKey>,
}

pub struct Pruner {
    policy: PruningPolicy,
    history: History,
    stores: Option<Arc<dyn ObjectStores>>,
    /// The reports of `stores` at the start of the present round.
    store_reports: Vec<StoreReport>,
    /// The entries below this position are due for deletion.
    target_position: u64,
    /// The first of the last `retained_log_entries` entries of the durable snapshot.
    retained_start: u64,
    /// The end of the entries that enough archives held in the last completed round.
    archived_end: u64,
    audit: Audit,
    pub horizons: Horizons,
    /// Oldest first. There is one for each query interval of a report's lifetime.
    sent_queries: VecDeque<SentQuery>,
    /// The newest confirmations. A node appears once, however many identities and addresses it has.
    holders: Vec<Holder>,
    /// Whether a confirmation has arrived after its round, so that it may expire before the next.
    has_late_report: bool,
    unconfirmed_round_count: u32,
    next_round_at: Duration,
    /// Why pruning is suspended.
    pub error: Option<String>,
}

/// Returns the first position of the epoch with `position`, or of the last epoch that `state` has.
fn find_epoch_start(state: &Snapshot, position: u64) -> u64 {
    let epochs = (0..=state.get_view().get_epoch().0).rev();
    let summaries = epochs.filter_map(|epoch| state.get_epoch_summary(Epoch(epoch)));
    let mut starts = summaries.map(|summary| summary.start_position.0);
    starts.find(|start| *start <= position).unwrap_or(0)
}

impl Pruner {
    pub fn new(
        policy: PruningPolicy,
        history: History,
        stores: Option<Arc<dyn ObjectStores>>,
    ) -> Self {
        Self {
            policy,
            history,
            stores,
            store_reports: Vec::new(),
            target_position: 0,
            retained_start: 0,
            archived_end: 0,
            audit: Audit::default(),
            horizons: Horizons::default(),
            sent_queries: VecDeque::new(),
            has_late_report: false,
            holders: Vec::new(),
            unconfirmed_round_count: 0,
            next_round_at: Duration::ZERO,
            error: None,
        }
    }

    /// A snapshot of `log_size` entries is durable, so a restart replays none of them.
    pub fn record_snapshot(&mut self, log_size: u64, state: &Snapshot) {
        self.retained_start =
            self.align_position(log_size.saturating_sub(self.policy.retained_log_entries));
        self.target_position = self.target_position.max(self.compute_target(log_size, state));
    }

    /// Returns the position below which a snapshot of `log_size` entries makes deletion due.
    pub fn compute_target(&self, log_size: u64, state: &Snapshot) -> u64 {
        let retained_start = log_size.saturating_sub(self.policy.retained_log_entries);
        self.align_position(find_epoch_start(state, retained_start))
    }

    /// A node with stores deletes whole subtrees, since it can publish and repair only those.
    fn align_position(&self, position: u64) -> u64 {
        if self.stores.is_some() { position - position % SUBTREE_LENGTH } else { position }
    }

    /// Whether entries are due for deletion, and pruning is not suspended.
    pub fn is_in_progress(&self) -> bool {
        self.history.get_first_retained().0 < self.target_position && self.error.is_none()
    }

    pub fn record_report(
        &mut self,
        peer: &Peer,
        report: &ArchiveReport,
    ) -> Result<(), StorageError> {
        let is_sender = |identity: &PublicKey| peer.get_identities().contains(identity);
        let Some(index) = self.sent_queries.iter().position(|sent| {
            sent.query.sent_at_ms == report.queried_at_ms
                && sent.pending_recipients.iter().any(is_sender)
        }) else {
            return Ok(());
        };
        for sent in self.sent_queries.range_mut(..=index) {
            sent.pending_recipients.retain(|identity| !is_sender(identity));
        }
        self.holders.retain(|holder| !holder.peer.get_identities().iter().any(is_sender));
        let SentQuery { query, sent_at, held_ranges, .. } = &self.sent_queries[index];
        let (queried_position, verified_end) = (query.positions.start, report.verified_end);
        let present_end = report.positions.end.min(report.log_size);
        if !(report.positions.start..present_end).contains(&queried_position)
            || report.log_root.is_none()
            || report.log_root != self.history.compute_root(report.log_size)?
        {
            return Ok(());
        }
        let unverified = held_ranges.iter().find(|held| held.end > verified_end);
        let first_unverified = unverified.map_or(u64::MAX, |held| held.start.max(verified_end));
        self.holders.push(Holder {
            peer: peer.clone(),
            queried_position,
            present_end,
            prunable_end: present_end.min(first_unverified),
            audited_positions: query.audited_positions.start..report.audited_end.min(present_end),
            local_stores: report.local_stores.iter().copied().take(MAX_STORE_COUNT).collect(),
            queried_at: *sent_at,
        });
        self.has_late_report |= index + 1 < self.sent_queries.len();
        Ok(())
    }

    /// Asks for the validators' horizons while the log begins with a gap that is older than the
    /// retained entries. Returns whether backfill must wait for their responses.
    pub fn query_horizons(&mut self, local: &LocalState, context: &mut Context) -> bool {
        let gap_end = self.history.get_size().min(self.find_first_held());
        // `target_position` lags while the snapshot that caused the gap is not yet durable.
        let retained_start =
            gap_end.saturating_sub(self.policy.retained_log_entries).max(self.target_position);
        let old_gap = self.history.get_first_retained().0..gap_end.min(retained_start);
        self.horizons.query_validators(old_gap, local, context)
    }

    /// Returns the position below which the policy requires no entry of this node's disk.
    pub fn get_prunable_end_position(&self) -> u64 {
        match &self.policy.archives {
            Archives::Listed(addresses) if addresses.is_empty() && self.stores.is_none() => {
                u64::MAX
            }
            _ => self.archived_end.max(self.history.get_first_retained().0),
        }
    }

    /// Returns `None` unless the archives verify entries of this node below `validator_horizon`.
    pub fn get_audit_pass_count(&self, validator_horizon: Position) -> Option<u64> {
        let has_archives = self.get_prunable_end_position() < u64::MAX;
        (has_archives && self.history.get_first_retained() < validator_horizon)
            .then_some(self.audit.pass_count)
    }

    /// Deletes what the archives have confirmed, and asks about the rest. It also asks while
    /// this node has entries below `validator_horizon`, which validators have pruned.
    pub fn run_round(
        &mut self,
        permanent_gaps: &[Range<u64>],
        validator_horizon: Position,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        let now = context.now.monotonic;
        if self.target_position < self.retained_start && self.history.is_disk_full() {
            self.target_position = self.retained_start;
        }
        // This deletes no entry. It only ends the backfill of those that the validators have pruned.
        let skipped_end =
            self.align_position(self.horizons.get_pruned_end()).min(self.target_position);
        if skipped_end > self.history.get_first_retained().0 {
            self.history.prune_below(Position(skipped_end.min(self.find_first_in_file())))?;
        }
        if self.history.get_first_retained().0 >= self.target_position.max(validator_horizon.0) {
            (self.archived_end, self.unconfirmed_round_count, self.error) = (0, 0, None);
            self.stores
                .iter()
                .for_each(|stores| stores.set_verification_demand(Default::default()));
            return Ok(());
        }
        let is_round_due = now >= self.next_round_at;
        if !std::mem::take(&mut self.has_late_report) && !is_round_due {
            return Ok(());
        }
        let start = self.find_first_obtainable(permanent_gaps);
        let lifetime = context.get_report_lifetime();
        self.sent_queries.retain(|sent| now < sent.sent_at + lifetime);
        self.holders.retain(|holder| {
            now < holder.queried_at + lifetime
                && holder.queried_position <= start
                && context.transport.is_connected(&holder.peer.get_identity())
        });
        self.store_reports = self.stores.iter().flat_map(|stores| stores.list_reports()).collect();
        let store_start = self.find_store_start(start);
        let confirmed_end = self.compute_confirmed_end(
            &|holder| holder.prunable_end,
            &|store| store.find_verified_end(store_start),
            context,
        );
        self.audit = self.audit.advance_cursors(start, |cursor| {
            let get_end = |Holder { audited_positions, .. }: &Holder| {
                if audited_positions.contains(&cursor) { audited_positions.end } else { 0 }
            };
            let get_store_end =
                |store: &StoreReport| store.find_verified_end(cursor.max(store_start));
            // A policy without any holder confirms every position.
            self.compute_confirmed_end(&get_end, &get_store_end, context)
                .min(self.history.get_size())
        });
        let present_end = self.compute_confirmed_end(
            &|holder| holder.present_end,
            &|store| store.find_present_end(store_start),
            context,
        );
        self.archived_end = present_end.min(self.audit.get_verified_end()).max(start);
        let unconfirmed_end = start.min(self.find_first_in_file());
        let position = if confirmed_end > start { confirmed_end } else { unconfirmed_end };
        let position = position.min(self.target_position).min(self.find_unpublished_start());
        self.history.prune_below(Position(position))?;
        let needs_audit = position < validator_horizon.0;
        // This discards the verifications of a completed repetition before the next one begins.
        self.update_store_demand(position.max(start), needs_audit);

        let is_complete = position == self.target_position;
        let is_unconfirmed = !is_complete && confirmed_end <= start;
        // A store's verification can take many rounds, and the timeouts of its requests limit it.
        let is_counted = is_round_due && !self.store_reports.iter().any(|store| store.is_verifying);
        let round_count = self.unconfirmed_round_count.saturating_add(is_counted.into());
        self.unconfirmed_round_count = if is_unconfirmed { round_count } else { 0 };
        self.error = (self.unconfirmed_round_count > MAX_UNCONFIRMED_ROUNDS)
            .then(|| self.describe_suspension(position, context));
        if is_round_due {
            self.next_round_at = now + context.get_query_interval();
            if let Some(last) = self.sent_queries.back() {
                let is_current = |holder: &Holder| u64::from(holder.queried_at == last.sent_at);
                let is_reachable = |store: &StoreReport| u64::from(store.is_reachable);
                self.audit.record_round(
                    self.compute_confirmed_end(&is_current, &is_reachable, context) > 0,
                );
            }
            if !is_complete || needs_audit {
                self.send_queries(self.find_first_obtainable(permanent_gaps), needs_audit, context);
                self.update_store_demand(position.max(start), needs_audit);
            }
        }
        Ok(())
    }

    /// Returns the position from which the stores must confirm, if the archives must from `start`.
    /// Beside listed archives, they need not hold what this node cannot publish. With an empty list they
    /// are the only copies, so only an incomplete subtree at `start` is exempt, and no gap after it.
    fn find_store_start(&self, start: u64) -> u64 {
        match &self.policy.archives {
            Archives::SeedsOrValidators(_) => start,
            Archives::Listed(addresses) if addresses.is_empty() => {
                start.next_multiple_of(SUBTREE_LENGTH)
            }
            Archives::Listed(_) => (self.find_first_in_file().min(self.history.get_size()))
                .max(start)
                .next_multiple_of(SUBTREE_LENGTH),
        }
    }

    /// Returns the first position that a working store has yet to receive. A full disk ignores that.
    fn find_unpublished_start(&self) -> u64 {
        let start = self.store_reports.iter().filter_map(|store| store.unpublished_start).min();
        start.filter(|_| !self.history.is_disk_full()).unwrap_or(u64::MAX)
    }

    fn update_store_demand(&self, start: u64, needs_audit: bool) {
        let Some(stores) = &self.stores else { return };
        let start = self.find_store_start(start);
        let [unverified, repeated] = match needs_audit {
            true => self.audit.list_store_positions(start..self.history.get_size()),
            false => Default::default(),
        };
        stores.set_verification_demand([start..self.target_position, unverified, repeated]);
    }

    /// Returns the first unpruned position in a file. A gap there may close when a read error ends.
    fn find_first_in_file(&self) -> u64 {
        let starts = [self.history.find_first_stored(), self.history.find_first_unread()];
        let start = starts.into_iter().flatten().min().unwrap_or(u64::MAX);
        start.max(self.history.get_first_retained().0)
    }

    fn find_first_held(&self) -> u64 {
        self.history.list_present().first().map_or(u64::MAX, |held| held.start)
    }

    /// Returns the first unpruned position that is in no permanent gap, or had a read error.
    /// Any other gap needs a confirmation too, because pruning it ends its backfill.
    fn find_first_obtainable(&self, permanent_gaps: &[Range<u64>]) -> u64 {
        let skip_gap = |start, gap: &Range<u64>| if gap.contains(&start) { gap.end } else { start };
        let start = permanent_gaps.iter().fold(self.history.get_first_retained().0, skip_gap);
        let first_unread = self.history.find_first_unread().unwrap_or(u64::MAX);
        start.min(self.find_first_held()).min(first_unread.max(self.history.get_first_retained().0))
    }

    fn send_queries(&mut self, position: u64, needs_audit: bool, context: &mut Context) {
        let (addresses, mut recipients) = match &self.policy.archives {
            Archives::Listed(addresses) => (addresses, Vec::new()),
            Archives::SeedsOrValidators(seeds) => {
                (seeds, context.validators.iter_identities().collect())
            }
        };
        recipients.extend(addresses.iter().filter_map(|seed| context.transport.find_seed(seed)));
        let (sent_at, log_size) = (context.now.monotonic, self.history.get_size());
        let query = ArchiveQuery {
            sent_at_ms: sent_at.as_millis() as u64,
            log_size,
            positions: position..self.target_position,
            audited_positions: if needs_audit {
                self.audit.select_positions(position..log_size)
            } else {
                0..0
            },
        };
        let bytes = Message::ArchiveQuery(query.clone()).to_bytes();
        context.transport.send(&recipients, Channel::Sync, bytes);
        self.sent_queries.push_back(SentQuery {
            query,
            sent_at,
            held_ranges: self.history.list_stored(),
            pending_recipients: recipients.into_iter().collect(),
        });
    }
}
