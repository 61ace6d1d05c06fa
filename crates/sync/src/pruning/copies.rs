//! Deciding whether the nodes and stores that have confirmed are enough copies.

use std::collections::BTreeSet;

use handoff_types::{Position, PublicKey, Threshold, ValidatorSet};

use super::{Archives, Holder, MIN_COPY_COUNT, Pruner};
use crate::StoreReport;
use crate::requests::Context;

/// Whether `holders` and `stores` satisfy [`Archives::SeedsOrValidators`].
fn has_enough_copies<'a>(
    holders: impl Iterator<Item = &'a Holder>,
    stores: impl Iterator<Item = &'a StoreReport>,
    seeds: &[PublicKey],
    validators: &ValidatorSet,
) -> bool {
    let stores: Vec<_> = stores.filter(|store| store.copy_index.is_some()).collect();
    let store_count = BTreeSet::from_iter(stores.iter().map(|store| store.copy_index)).len();
    let (mut members, mut node_count, mut seed_count) = (BTreeSet::new(), 0, 0);
    for holder in holders {
        let identities = holder.peer.get_identities();
        members.extend(identities.iter().filter_map(|identity| validators.find_identity(identity)));
        // The node is omitted instead of the store, so that no node's claim devalues a store.
        if !stores.iter().any(|store| holder.has_store(store)) {
            node_count += 1;
            seed_count += usize::from(seeds.iter().any(|seed| identities.contains(seed)));
        }
    }
    let has_honest_validator =
        validators.sum_stake(members) >= validators.get_required_stake(Threshold::OneThird);
    seed_count + store_count >= MIN_COPY_COUNT
        || (has_honest_validator && node_count + store_count >= MIN_COPY_COUNT)
}

impl Holder {
    /// Whether `store` is a directory on this holder's disk.
    fn has_store(&self, store: &StoreReport) -> bool {
        store.identity.is_some_and(|identity| self.local_stores.contains(&identity))
    }
}

impl Pruner {
    /// Returns the position below which the log survives the removal of this node's disk, as far as the
    /// policy requires. It is `None` if the policy relies only on stores that would be lost with the disk.
    pub fn find_removable_end(&self) -> Option<Position> {
        if let (Archives::Listed(addresses), Some(stores)) = (&self.policy.archives, &self.stores)
            && addresses.is_empty()
            && let reports = stores.list_reports()
            && reports.iter().all(|store| store.copy_index.is_none())
        {
            return reports.iter().any(|store| store.identity.is_none()).then_some(Position(0));
        }
        Some(Position(self.get_prunable_end_position()))
    }

    fn find_listed_holder(&self, address: &str, context: &Context) -> Option<&Holder> {
        let identity = context.transport.find_seed(address)?;
        self.holders.iter().find(|holder| holder.peer.get_identities().contains(&identity))
    }

    /// Returns the highest position that `get_end` and `get_store_end` reach for enough copies.
    pub(super) fn compute_confirmed_end(
        &self,
        get_end: &dyn Fn(&Holder) -> u64,
        get_store_end: &dyn Fn(&StoreReport) -> u64,
        context: &Context,
    ) -> u64 {
        let store_ends = self.store_reports.iter().map(get_store_end);
        match &self.policy.archives {
            Archives::Listed(addresses) => (addresses.iter())
                .map(|address| self.find_listed_holder(address, context).map_or(0, get_end))
                .chain(store_ends)
                .fold(u64::MAX, u64::min),
            Archives::SeedsOrValidators(addresses) => {
                let find_seed = |address: &String| context.transport.find_seed(address);
                let seeds: Vec<_> = addresses.iter().filter_map(find_seed).collect();
                let ends: BTreeSet<_> =
                    self.holders.iter().map(get_end).chain(store_ends).collect();
                let is_confirmed = |end: &u64| {
                    let holders = self.holders.iter().filter(|holder| get_end(holder) >= *end);
                    let stores =
                        self.store_reports.iter().filter(|store| get_store_end(store) >= *end);
                    has_enough_copies(holders, stores, &seeds, context.validators)
                };
                ends.into_iter().rfind(is_confirmed).unwrap_or(0)
            }
        }
    }

    pub(super) fn describe_suspension(&self, position: u64, context: &Context) -> String {
        let store_start = self.find_store_start(position);
        let has_confirmed = |store: &StoreReport| store.find_verified_end(store_start) > position;
        let cause = match &self.policy.archives {
            Archives::Listed(addresses) => {
                let mut names = addresses.clone();
                names.retain(|address| {
                    self.find_listed_holder(address, context)
                        .is_none_or(|holder| holder.prunable_end <= position)
                });
                let stores = self.store_reports.iter().filter(|store| !has_confirmed(store));
                names.extend(stores.map(
                    |StoreReport { status, .. }| match &status.uncounted_reason {
                        Some(reason) => format!("{} ({reason})", status.name),
                        None => status.name.clone(),
                    },
                ));
                format!("these archives have not confirmed them: {}", names.join(", "))
            }
            Archives::SeedsOrValidators(_) if self.store_reports.is_empty() => {
                "neither two seeds nor two or more nodes with over 1/3 of the stake have confirmed \
                 them: list the archives' addresses in `archives`, add two `stores`, or set \
                 `archives = []` to give the entries up"
                    .into()
            }
            Archives::SeedsOrValidators(_) => {
                let describe_store = |store: &StoreReport| {
                    let name = &store.status.name;
                    match &store.status.uncounted_reason {
                        Some(reason) => format!("{name} is not a further copy, since {reason}"),
                        None if self.holders.iter().any(|holder| holder.has_store(store)) => {
                            format!("{name} is one copy with the archive on whose disk it is")
                        }
                        None if has_confirmed(store) => format!("{name} has them"),
                        None => format!("{name} has not confirmed them"),
                    }
                };
                let stores: Vec<_> = self.store_reports.iter().map(describe_store).collect();
                format!(
                    "fewer than two copies among the stores and seeds have confirmed them: {}",
                    stores.join("; ")
                )
            }
        };
        let count = self.target_position - position;
        format!(
            "pruning is suspended, and keeps {count} entries from position {position}, because {cause}"
        )
    }
}
