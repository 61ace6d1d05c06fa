//! The leader's choice of who relays which shard to whom.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::{Hash, PublicKey};

use crate::layout::{Layout, hash_shard};

/// A larger locality is split into groups of at most this size, each with its own relays.
const MAX_GROUP_SIZE: usize = 60;
/// The most shards that a leader may ask one node to send for one block.
pub(crate) const MAX_COPIES_PER_BLOCK: usize = 256;
/// A payload without parity has this many relays in each group, each of which sends it to all.
const UNCODED_RELAY_COUNT: usize = 2;
/// Above this, the leader sends each shard once, and the relays of its own group serve the relays
/// of the other groups. That adds a local hop, and takes 4 ms or more off a link of 1 Gbit/s.
const MAX_LEADER_BYTES: usize = 768 << 10;
/// From this size on, a shard costs its recipient far more than a request for it.
const MIN_DEFERRED_SHARD_BYTES: usize = 32 << 10;

/// What a node needs in order to check a payload's shards.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub payload_bytes: u32,
    pub shard_hashes: Vec<Hash>,
}

/// The leader's request to pass a shard on, whoever it comes from.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RelayDuty {
    pub shard_index: u8,
    pub recipients: Vec<PublicKey>,
}

/// What the assignment of one block means for one node.
#[derive(Default)]
pub struct Roles {
    /// The copies that the node sends as soon as it has their shard.
    pub duties: Vec<RelayDuty>,
    /// The copies of parity shards that it sends only to a recipient that requests one.
    pub deferred_duties: Vec<RelayDuty>,
    /// The parity shards that it may request, each with its relay, in the order of preference.
    pub parity_sources: Vec<(u8, PublicKey)>,
}

impl From<Vec<RelayDuty>> for Roles {
    fn from(duties: Vec<RelayDuty>) -> Self {
        Self { duties, ..Self::default() }
    }
}

pub(crate) fn count_copies<'a>(duties: impl IntoIterator<Item = &'a RelayDuty>) -> usize {
    duties.into_iter().map(|duty| duty.recipients.len().max(1)).sum()
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Shard {
    pub block_hash: Hash,
    pub index: u8,
    pub bytes: Vec<u8>,
}

pub struct Broadcast {
    pub manifest: Manifest,
    /// What each relay derives from its proposal.
    pub duties: BTreeMap<PublicKey, Vec<RelayDuty>>,
    /// What the leader sends itself, in order. The parity comes last, so it delays nothing.
    pub shards: Vec<(Vec<PublicKey>, Shard)>,
}

pub struct Assignment {
    pub duties: BTreeMap<PublicKey, Vec<RelayDuty>>,
    /// For each shard, the relays to which the leader sends it.
    first_relays: Vec<Vec<PublicKey>>,
    layout: Layout,
}

impl Assignment {
    /// Returns the roles of the node whose identities satisfy `is_own`. With `defers_parity`, a large
    /// parity shard reaches only its relays without a request.
    pub fn select_roles(&self, is_own: impl Fn(&PublicKey) -> bool, defers_parity: bool) -> Roles {
        let Layout { data_count, shard_bytes, .. } = self.layout;
        let is_deferrable = |shard_index: u8| {
            defers_parity
                && shard_bytes >= MIN_DEFERRED_SHARD_BYTES
                && usize::from(shard_index) >= data_count
        };
        let duties = self
            .duties
            .iter()
            .flat_map(|(relay, duties)| duties.iter().map(move |duty| (relay, duty)));
        let relays =
            BTreeSet::from_iter(duties.clone().map(|(relay, duty)| (duty.shard_index, relay)));
        let (mut roles, mut sources, mut own_rank) = (Roles::default(), BTreeMap::new(), 0);
        for (relay, &RelayDuty { shard_index, ref recipients }) in duties {
            let is_deferred = |recipient: &PublicKey| {
                is_deferrable(shard_index) && !relays.contains(&(shard_index, recipient))
            };
            if is_own(relay) {
                let (deferred, immediate) = recipients.iter().partition(|key| is_deferred(key));
                for (duties, recipients) in
                    [(&mut roles.duties, immediate), (&mut roles.deferred_duties, deferred)]
                {
                    let duty = RelayDuty { shard_index, recipients };
                    duties.extend((!duty.recipients.is_empty()).then_some(duty));
                }
            } else if is_deferrable(shard_index)
                && let Some(rank) =
                    recipients.iter().position(|key| is_own(key) && is_deferred(key))
            {
                sources.insert(shard_index, *relay);
                own_rank = rank;
            }
        }
        // The members of a group lack the same shards, so each prefers another relay.
        roles.parity_sources.extend(sources);
        let rotation = own_rank % roles.parity_sources.len().max(1);
        roles.parity_sources.rotate_left(rotation);
        roles
    }

    /// Lists the relays that get a shard from `relay` instead of from the leader. There are none if
    /// `relay` refuses its duties, which also bounds the time that a leader can make this take.
    pub fn list_onward_relays(&self, relay: &PublicKey) -> Vec<PublicKey> {
        let list_duties = |relay| self.duties.get(relay).into_iter().flatten();
        let mut relays = Vec::new();
        if count_copies(list_duties(relay)) > MAX_COPIES_PER_BLOCK {
            return relays;
        }
        for RelayDuty { shard_index, recipients } in list_duties(relay) {
            relays.extend(recipients.iter().filter(|recipient| {
                list_duties(recipient).any(|duty| duty.shard_index == *shard_index)
                    && !self.first_relays[usize::from(*shard_index)].contains(recipient)
            }));
        }
        relays.sort_unstable();
        relays.dedup();
        relays
    }
}

/// Splits `payload` into shards, for the relays that [`assign_relays`] names.
pub fn plan_broadcast(
    block_hash: Hash,
    payload: Vec<u8>,
    localities: &[Vec<PublicKey>],
    near_index: Option<usize>,
) -> Broadcast {
    let payload_bytes = payload.len();
    let Assignment { duties, first_relays, layout } =
        assign_relays(payload_bytes, localities, near_index);
    let shards = layout.encode_shards(payload);
    let shard_hashes = shards.iter().map(|bytes| hash_shard(bytes)).collect();
    let shards =
        shards.into_iter().zip(0..).map(|(bytes, index)| Shard { block_hash, index, bytes });
    let manifest = Manifest { payload_bytes: payload_bytes as u32, shard_hashes };
    Broadcast { manifest, duties, shards: first_relays.into_iter().zip(shards).collect() }
}

/// `localities` are the recipients, in the order in which they should be served. Earlier members
/// of each become its relays. `near_index` is the index of the leader's own locality.
pub fn assign_relays(
    payload_bytes: usize,
    localities: &[Vec<PublicKey>],
    near_index: Option<usize>,
) -> Assignment {
    let layout = Layout::new(payload_bytes);
    let shard_count = layout.count_shards();
    let (mut groups, mut near_group) = (Vec::new(), None);
    for (index, locality) in localities.iter().enumerate() {
        near_group = near_group.or((near_index == Some(index)).then_some(groups.len()));
        let group_count = locality.len().div_ceil(MAX_GROUP_SIZE);
        let select_group =
            |offset: usize| locality[offset..].iter().step_by(group_count).copied().collect();
        groups.extend((0..group_count).map::<Vec<_>, _>(select_group));
    }
    let can_serve_others = |group: &Vec<_>| {
        let copy_count = shard_count.div_ceil(group.len()) * (group.len() + 2 * groups.len());
        group.len() >= 3 && copy_count <= MAX_COPIES_PER_BLOCK
    };
    let leader_bytes = shard_count * layout.shard_bytes * groups.len();
    let near_group = near_group.and_then(|index| groups.get(index));
    let near_group = near_group.filter(|group| {
        shard_count > 1 && leader_bytes > MAX_LEADER_BYTES && can_serve_others(group)
    });

    // If the parity does not cover a silent relay in each hop, the first hop has two relays.
    let count_relayed_shards = |group: &Vec<PublicKey>| shard_count.div_ceil(group.len());
    let far_groups = groups.iter().filter(|group| group.len() >= 3 && Some(*group) != near_group);
    let lost_count = far_groups.map(count_relayed_shards).max().unwrap_or(0)
        + near_group.map_or(0, count_relayed_shards);
    let needs_second_relay = lost_count > shard_count - layout.data_count;

    let mut duties = BTreeMap::<_, Vec<_>>::new();
    let mut all_first_relays = Vec::new();
    for index in 0..shard_count {
        // With fewer members, one failure loses more shards than the parity replaces.
        let has_use = |group: &&Vec<_>| index < layout.data_count || group.len() >= 3;
        let relay_count = if shard_count == 1 { UNCODED_RELAY_COUNT } else { 1 };
        let mut assignments = Vec::new();
        for group in groups.iter().filter(has_use) {
            let relays: Vec<_> =
                group.iter().cycle().skip(index).take(relay_count.min(group.len())).collect();
            for (rank, relay) in relays.iter().enumerate() {
                let mut recipients: Vec<_> =
                    group.iter().filter(|member| !relays.contains(member)).copied().collect();
                // Two relays start at opposite ends, and cover for each other's link to the leader.
                if rank % 2 == 1 {
                    recipients.reverse();
                }
                recipients.extend(relays.iter().filter(|other| *other != relay).copied());
                assignments.push((**relay, recipients));
            }
        }
        let mut first_relays: Vec<_> = assignments.iter().map(|(relay, _)| *relay).collect();
        if let Some(group) = near_group {
            let first_relay = group[index % group.len()];
            let others: Vec<_> =
                first_relays.extract_if(.., |relay| *relay != first_relay).collect();
            if needs_second_relay {
                let second_relay = group[(index + 1) % group.len()];
                first_relays.push(second_relay);
                assignments.push((second_relay, others.clone()));
            }
            let (_, recipients) = assignments
                .iter_mut()
                .find(|(relay, _)| *relay == first_relay)
                .expect("each group of three relays every shard");
            recipients.splice(..0, others);
        }
        for (relay, recipients) in
            assignments.into_iter().filter(|(_, recipients)| !recipients.is_empty())
        {
            duties
                .entry(relay)
                .or_default()
                .push(RelayDuty { shard_index: index as u8, recipients });
        }
        all_first_relays.push(first_relays);
    }
    Assignment { duties, first_relays: all_first_relays, layout }
}
