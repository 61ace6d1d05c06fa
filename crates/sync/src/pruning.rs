//! Deleting old log entries, once the archives confirm that they hold them.
//!
//! Confirmations are claims, and identities are free. So they count only from addresses that the
//! operator has configured, or from more than 1/3 of the stake, which includes an honest validator.
//! Unless the operator lists the archives, two nodes must confirm, so that one may lose its disk.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use handoff_storage::{History, StorageError};
use handoff_types::{Channel, Peer, Position, PublicKey, Threshold, ValidatorSet};

use crate::Message;
use crate::requests::Context;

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
    /// Two of these seeds, or two or more seeds and validators that have more than 1/3 of the stake.
    SeedsOrValidators(Vec<String>),
    /// Every one of these nodes. An empty list is the operator's choice to keep no archive.
    Listed(Vec<String>),
}

/// A node that holds the entries from the queried position.
struct Holder {
    peer: Peer,
    present_end: u64,
    /// Below this position, the holder has also verified each entry that this node held at its query.
    prunable_end: u64,
}

pub struct Pruner {
    policy: PruningPolicy,
    history: History,
    /// The entries below this position are due for deletion.
    target_position: u64,
    /// The first position of the last round of queries, and what this node held at that time.
    queried_position: u64,
    held_ranges: Vec<Range<u64>>,
    /// The end of the entries that enough archives held in the last completed round.
    archived_end: u64,
    queried_at: Duration,
    /// The recipients of that round that have not confirmed any entry.
    unconfirmed_recipients: BTreeSet<PublicKey>,
    /// The other recipients. A node appears once, however many identities and addresses it has.
    holders: Vec<Holder>,
    unconfirmed_round_count: u32,
    next_round_at: Duration,
    /// Why pruning is suspended.
    pub error: Option<String>,
}

impl Pruner {
    pub fn new(policy: PruningPolicy, history: History) -> Self {
        Self {
            policy,
            history,
            target_position: 0,
            queried_position: 0,
            held_ranges: Vec::new(),
            archived_end: 0,
            queried_at: Duration::ZERO,
            unconfirmed_recipients: BTreeSet::new(),
            holders: Vec::new(),
            unconfirmed_round_count: 0,
            next_round_at: Duration::ZERO,
            error: None,
        }
    }

    /// A snapshot of `log_size` entries is durable, so a restart replays none of them.
    pub fn record_snapshot(&mut self, log_size: u64) {
        self.target_position = log_size.saturating_sub(self.policy.retained_log_entries);
    }

    pub fn record_report(
        &mut self,
        peer: &Peer,
        queried_at_ms: u64,
        positions: Range<u64>,
        verified_end: u64,
    ) {
        let (identities, recipients) = (peer.get_identities(), &mut self.unconfirmed_recipients);
        if queried_at_ms == self.queried_at.as_millis() as u64
            && positions.contains(&self.queried_position)
            && identities.iter().any(|identity| recipients.contains(identity))
        {
            recipients.retain(|identity| !identities.contains(identity));
            let unverified = self.held_ranges.iter().find(|held| held.end > verified_end);
            let first_unverified = unverified.map_or(u64::MAX, |held| held.start.max(verified_end));
            let (present_end, prunable_end) = (positions.end, positions.end.min(first_unverified));
            self.holders.push(Holder { peer: peer.clone(), present_end, prunable_end });
        }
    }

    /// Returns the position below which the policy requires no entry of this node's disk.
    pub fn get_disposable_end(&self) -> u64 {
        match &self.policy.archives {
            Archives::Listed(addresses) if addresses.is_empty() => u64::MAX,
            _ => self.archived_end.max(self.history.get_first_retained().0),
        }
    }

    /// Deletes what the last round of queries confirmed, and asks about the rest. It also asks while
    /// this node has entries below `validator_horizon`, which validators have pruned.
    pub fn run_round(
        &mut self,
        permanent_gaps: &[Range<u64>],
        validator_horizon: Position,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        let now = context.now.monotonic;
        if self.history.get_first_retained().0 >= self.target_position.max(validator_horizon.0) {
            self.archived_end = 0;
            return Ok(());
        }
        if now < self.next_round_at {
            return Ok(());
        }
        self.next_round_at = now + context.get_query_interval();
        self.holders.retain(|holder| {
            now < self.queried_at + context.get_report_lifetime()
                && context.transport.is_connected(&holder.peer.get_identity())
        });
        let start = self.find_first_obtainable(permanent_gaps);
        if start < self.queried_position {
            self.holders.clear();
        }
        let confirmed_end = self.compute_confirmed_end(|holder| holder.prunable_end, context);
        self.archived_end =
            self.compute_confirmed_end(|holder| holder.present_end, context).max(start);
        let position = confirmed_end.max(start).min(self.target_position);
        self.history.prune_below(Position(position))?;

        let is_complete = position == self.target_position;
        let is_unconfirmed = !is_complete && confirmed_end <= start;
        self.unconfirmed_round_count =
            if is_unconfirmed { self.unconfirmed_round_count.saturating_add(1) } else { 0 };
        self.error = (self.unconfirmed_round_count > MAX_UNCONFIRMED_ROUNDS)
            .then(|| self.describe_suspension(position, context));
        (self.holders, self.unconfirmed_recipients) = Default::default();
        if !is_complete || position < validator_horizon.0 {
            self.send_queries(self.find_first_obtainable(permanent_gaps), context);
        }
        Ok(())
    }

    /// Returns the first unpruned position that is in no permanent gap.
    /// Any other gap needs a confirmation too, because pruning it ends its backfill.
    fn find_first_obtainable(&self, permanent_gaps: &[Range<u64>]) -> u64 {
        let first_held = self.history.list_present().first().map_or(u64::MAX, |held| held.start);
        let skip_gap = |start, gap: &Range<u64>| if gap.contains(&start) { gap.end } else { start };
        permanent_gaps.iter().fold(self.history.get_first_retained().0, skip_gap).min(first_held)
    }

    fn send_queries(&mut self, position: u64, context: &mut Context) {
        let (addresses, mut recipients) = match &self.policy.archives {
            Archives::Listed(addresses) => (addresses, Vec::new()),
            Archives::SeedsOrValidators(seeds) => {
                (seeds, context.validators.iter_identities().collect())
            }
        };
        recipients.extend(addresses.iter().filter_map(|seed| context.transport.find_seed(seed)));
        (self.queried_position, self.held_ranges) = (position, self.history.list_present());
        self.queried_at = context.now.monotonic;
        self.unconfirmed_recipients = recipients.iter().copied().collect();
        let query = Message::ArchiveQuery {
            sent_at_ms: self.queried_at.as_millis() as u64,
            positions: self.queried_position..self.target_position,
        };
        context.transport.send(&recipients, Channel::Sync, query.to_bytes());
    }

    fn find_listed_holder(&self, address: &str, context: &Context) -> Option<&Holder> {
        let identity = context.transport.find_seed(address)?;
        self.holders.iter().find(|holder| holder.peer.get_identities().contains(&identity))
    }

    /// Returns the highest position that `get_end` reaches for enough holders.
    fn compute_confirmed_end(&self, get_end: fn(&Holder) -> u64, context: &Context) -> u64 {
        match &self.policy.archives {
            Archives::Listed(addresses) => (addresses.iter())
                .map(|address| self.find_listed_holder(address, context).map_or(0, get_end))
                .fold(u64::MAX, u64::min),
            Archives::SeedsOrValidators(addresses) => {
                let find_seed = |address: &String| context.transport.find_seed(address);
                let seeds: Vec<_> = addresses.iter().filter_map(find_seed).collect();
                let ends: BTreeSet<_> = self.holders.iter().map(get_end).collect();
                let is_confirmed = |end: &u64| {
                    let holders = self.holders.iter().filter(|holder| get_end(holder) >= *end);
                    Self::has_enough_copies(holders, &seeds, context.validators)
                };
                ends.into_iter().rfind(is_confirmed).unwrap_or(0)
            }
        }
    }

    /// Whether `holders` satisfy [`Archives::SeedsOrValidators`].
    fn has_enough_copies<'a>(
        holders: impl Iterator<Item = &'a Holder>,
        seeds: &[PublicKey],
        validators: &ValidatorSet,
    ) -> bool {
        let nodes: Vec<_> = holders.map(|holder| holder.peer.get_identities()).collect();
        let seed_nodes = nodes.iter().filter(|node| seeds.iter().any(|seed| node.contains(seed)));
        let identities = nodes.iter().copied().flatten();
        let members: BTreeSet<_> =
            identities.filter_map(|identity| validators.find_identity(identity)).collect();
        let has_honest_validator =
            validators.sum_stake(members) >= validators.get_required_stake(Threshold::OneThird);
        seed_nodes.count() >= MIN_COPY_COUNT
            || (has_honest_validator && nodes.len() >= MIN_COPY_COUNT)
    }

    fn describe_suspension(&self, position: u64, context: &Context) -> String {
        let cause = match &self.policy.archives {
            Archives::Listed(addresses) => {
                let mut addresses = addresses.clone();
                addresses.retain(|address| {
                    self.find_listed_holder(address, context)
                        .is_none_or(|holder| holder.prunable_end <= position)
                });
                format!("these archives have not confirmed them: {}", addresses.join(", "))
            }
            Archives::SeedsOrValidators(_) => {
                "neither two seeds nor two or more nodes with over 1/3 of the stake have confirmed \
                 them: list the archives' addresses in `archives`, or set `archives = []` to give \
                 the entries up"
                    .into()
            }
        };
        let count = self.target_position - position;
        format!(
            "pruning is suspended, and keeps {count} entries from position {position}, because {cause}"
        )
    }
}
