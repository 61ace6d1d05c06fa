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

/// A node that holds the queried entries up to `end`.
struct Holder {
    peer: Peer,
    end: u64,
}

pub struct Pruner {
    policy: PruningPolicy,
    history: History,
    /// The entries below this position are due for deletion.
    target_position: u64,
    /// The lowest position that this node held at the last round of queries.
    queried_position: u64,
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

    pub fn record_report(&mut self, peer: &Peer, queried_at_ms: u64, positions: Range<u64>) {
        let (identities, recipients) = (peer.get_identities(), &mut self.unconfirmed_recipients);
        if queried_at_ms == self.queried_at.as_millis() as u64
            && positions.contains(&self.queried_position)
            && identities.iter().any(|identity| recipients.contains(identity))
        {
            recipients.retain(|identity| !identities.contains(identity));
            self.holders.push(Holder { peer: peer.clone(), end: positions.end });
        }
    }

    /// Deletes what the last round of queries confirmed, and asks about the rest.
    pub fn run_round(&mut self, context: &mut Context) -> Result<(), StorageError> {
        let now = context.now.monotonic;
        if now < self.next_round_at || self.history.get_first_retained().0 >= self.target_position {
            return Ok(());
        }
        self.next_round_at = now + context.get_query_interval();
        self.holders.retain(|holder| {
            now < self.queried_at + context.get_report_lifetime()
                && context.transport.is_connected(&holder.peer.get_identity())
        });
        // A gap at the start of the log needs no confirmation, since no entry is deleted with it.
        let first_held = self.find_first_held_position();
        let is_covered = self.queried_position <= first_held;
        let confirmed_end = if is_covered { self.compute_confirmed_end(context) } else { 0 };
        let position = confirmed_end.max(first_held).min(self.target_position);
        self.history.prune_below(Position(position))?;

        let is_complete = position == self.target_position;
        let is_unconfirmed = !is_complete && confirmed_end <= first_held;
        self.unconfirmed_round_count =
            if is_unconfirmed { self.unconfirmed_round_count.saturating_add(1) } else { 0 };
        self.error = (self.unconfirmed_round_count > MAX_UNCONFIRMED_ROUNDS)
            .then(|| self.describe_suspension(position, context));
        (self.holders, self.unconfirmed_recipients) = Default::default();
        if !is_complete {
            self.send_queries(context);
        }
        Ok(())
    }

    fn find_first_held_position(&self) -> u64 {
        self.history.list_present().first().map_or(self.target_position, |range| range.start)
    }

    fn send_queries(&mut self, context: &mut Context) {
        let (addresses, mut recipients) = match &self.policy.archives {
            Archives::Listed(addresses) => (addresses, Vec::new()),
            Archives::SeedsOrValidators(seeds) => {
                (seeds, context.validators.iter_identities().collect())
            }
        };
        recipients.extend(addresses.iter().filter_map(|seed| context.transport.find_seed(seed)));
        self.queried_position = self.find_first_held_position();
        self.queried_at = context.now.monotonic;
        self.unconfirmed_recipients = recipients.iter().copied().collect();
        let query = Message::ArchiveQuery {
            sent_at_ms: self.queried_at.as_millis() as u64,
            positions: self.queried_position..self.target_position,
        };
        context.transport.send(&recipients, Channel::Sync, query.to_bytes());
    }

    fn get_confirmed_end(&self, identity: Option<PublicKey>) -> u64 {
        let find_holder = |identity| {
            self.holders.iter().find(|holder| holder.peer.get_identities().contains(&identity))
        };
        identity.and_then(find_holder).map_or(0, |holder| holder.end)
    }

    fn compute_confirmed_end(&self, context: &Context) -> u64 {
        let find_seed = |address: &String| context.transport.find_seed(address);
        match &self.policy.archives {
            Archives::Listed(addresses) => (addresses.iter())
                .map(|address| self.get_confirmed_end(find_seed(address)))
                .fold(u64::MAX, u64::min),
            Archives::SeedsOrValidators(addresses) => {
                let seeds: Vec<_> = addresses.iter().filter_map(find_seed).collect();
                let ends: BTreeSet<_> = self.holders.iter().map(|holder| holder.end).collect();
                let is_confirmed =
                    |end: &u64| self.has_enough_copies(*end, &seeds, context.validators);
                ends.into_iter().rfind(is_confirmed).unwrap_or(0)
            }
        }
    }

    /// Whether the holders of the entries up to `end` satisfy [`Archives::SeedsOrValidators`].
    fn has_enough_copies(&self, end: u64, seeds: &[PublicKey], validators: &ValidatorSet) -> bool {
        let holders = self.holders.iter().filter(|holder| holder.end >= end);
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
                    self.get_confirmed_end(context.transport.find_seed(address)) <= position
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
