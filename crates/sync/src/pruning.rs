//! Deleting old log entries, once the archives confirm that they hold them.
//!
//! Confirmations are claims, and identities are free. So they count only from addresses that the
//! operator has configured, or from more than 1/3 of the stake, which includes an honest validator.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use handoff_storage::{History, StorageError};
use handoff_types::{Channel, Peer, Position, PublicKey, Threshold, ValidatorSet};

use crate::Message;
use crate::requests::Context;

/// Pruning counts as suspended after this many rounds of queries that confirm nothing.
const MAX_UNCONFIRMED_ROUNDS: u32 = 5;

#[derive(Clone, Debug)]
pub struct PruningPolicy {
    pub retained_log_entries: u64,
    pub archives: Archives,
}

/// Who must hold an entry before this node deletes it. Each string is the `host:port` of a seed.
#[derive(Clone, Debug)]
pub enum Archives {
    /// Any one of these seeds, or validators with more than 1/3 of the stake.
    SeedsOrValidators(Vec<String>),
    /// Every one of these nodes. An empty list is the operator's choice to keep no archive.
    Listed(Vec<String>),
}

pub struct Pruner {
    policy: PruningPolicy,
    history: History,
    /// The entries below this position are due for deletion.
    target_position: u64,
    /// The lowest position that this node held at the last round of queries.
    queried_position: u64,
    /// For each recipient of that round, the end of the entries that it holds from that position.
    confirmed_ends: BTreeMap<PublicKey, u64>,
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
            confirmed_ends: BTreeMap::new(),
            unconfirmed_round_count: 0,
            next_round_at: Duration::ZERO,
            error: None,
        }
    }

    /// A snapshot of `log_size` entries is durable, so a restart replays none of them.
    pub fn record_snapshot(&mut self, log_size: u64) {
        self.target_position = log_size.saturating_sub(self.policy.retained_log_entries);
    }

    pub fn record_report(&mut self, peer: &Peer, positions: Range<u64>) {
        for identity in peer.get_identities() {
            if let Some(end) = self.confirmed_ends.get_mut(identity)
                && positions.contains(&self.queried_position)
            {
                *end = positions.end;
            }
        }
    }

    /// Deletes what the last round of queries confirmed, and asks about the rest.
    pub fn run_round(&mut self, context: &mut Context) -> Result<(), StorageError> {
        let now = context.now.monotonic;
        if now < self.next_round_at || self.history.get_first_retained().0 >= self.target_position {
            return Ok(());
        }
        self.next_round_at = now + context.get_query_interval();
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
        self.confirmed_ends.clear();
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
        self.confirmed_ends = recipients.iter().map(|identity| (*identity, 0)).collect();
        let query = Message::ArchiveQuery(Position(self.queried_position));
        context.transport.send(&recipients, Channel::Sync, query.to_bytes());
    }

    fn get_confirmed_end(&self, identity: Option<PublicKey>) -> u64 {
        identity.and_then(|identity| self.confirmed_ends.get(&identity).copied()).unwrap_or(0)
    }

    fn compute_confirmed_end(&self, context: &Context) -> u64 {
        let get_end = |seed: &String| self.get_confirmed_end(context.transport.find_seed(seed));
        match &self.policy.archives {
            Archives::Listed(addresses) => addresses.iter().map(get_end).fold(u64::MAX, u64::min),
            Archives::SeedsOrValidators(seeds) => {
                let validator_end = self.compute_validator_end(context.validators);
                seeds.iter().map(get_end).fold(validator_end, u64::max)
            }
        }
    }

    /// Returns the highest end that more than 1/3 of the stake has confirmed.
    fn compute_validator_end(&self, validators: &ValidatorSet) -> u64 {
        let mut ends: Vec<_> = (validators.get_members().iter())
            .map(|member| (self.get_confirmed_end(Some(member.keys.identity_key)), member.stake.0))
            .collect();
        ends.sort_unstable();
        let mut missing_stake = validators.get_required_stake(Threshold::OneThird);
        let decisive = ends.into_iter().rev().find(|(_, stake)| {
            missing_stake = missing_stake.saturating_sub(u128::from(*stake));
            missing_stake == 0
        });
        decisive.map_or(0, |(end, _)| end)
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
            Archives::SeedsOrValidators(_) => "no archive has confirmed them: list the archives'                  addresses in `archives`, or set `archives = []` to give the entries up"
                .into(),
        };
        let count = self.target_position - position;
        format!(
            "pruning is suspended, and keeps {count} entries from position {position}, because {cause}"
        )
    }
}
