//! Limits how many dealings an aggregator receives, and how many copies of a candidate it sends.
//!
//! The largest validators exchange these messages with the aggregators directly. The others form
//! *groups* of similar stake. Two members of each group are its *relays*, and one of them suffices.
//! The session alone determines the groups, so nodes can differ only in whom they find reachable.

use std::collections::BTreeMap;

use handoff_crypto::hash_parts;
use handoff_types::{Hash, PublicKey};

use crate::context::Context;

pub(crate) const RELAYS_PER_GROUP: usize = 2;

pub(crate) struct RelayTree {
    /// Each group lists its members in the order in which they become relays.
    groups: Vec<Vec<PublicKey>>,
    group_indices: BTreeMap<PublicKey, usize>,
}

impl RelayTree {
    /// `members` are the validators that use relays, by descending stake.
    pub fn new(members: &[PublicKey], group_size: usize, seed: Hash) -> Self {
        let mut groups: Vec<_> = members.chunks(group_size).map(<[_]>::to_vec).collect();
        for group in &mut groups {
            group.sort_by_cached_key(|member| {
                hash_parts(&[b"handoff/dkg-relay/v1", &seed.0, &member.0])
            });
        }
        let group_indices =
            members.iter().zip(0..).map(|(member, index)| (*member, index / group_size));
        Self { groups, group_indices: group_indices.collect() }
    }

    /// Returns the group of `member`, which is empty if `member` uses no relays.
    pub fn get_group(&self, member: &PublicKey) -> &[PublicKey] {
        self.group_indices.get(member).map_or(&[], |index| &self.groups[*index])
    }

    pub fn select_relays(&self, member: &PublicKey, context: &Context) -> Vec<PublicKey> {
        let reachable = self.get_group(member).iter().filter(|relay| context.can_reach(relay));
        reachable.take(RELAYS_PER_GROUP).copied().collect()
    }

    /// Whether `relay` is a relay of the group of `member`.
    pub fn is_relay(&self, relay: &PublicKey, member: &PublicKey, context: &Context) -> bool {
        self.select_relays(member, context).contains(relay)
    }
}
