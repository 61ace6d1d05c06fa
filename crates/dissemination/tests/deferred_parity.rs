//! Broadcasts whose parity shards travel on request, delivered through real assemblers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use handoff_dissemination::{Assembler, Broadcast, Event, Shard, assign_relays, plan_broadcast};
use handoff_types::{Hash, PublicKey, Randomness, compute_transfer_time};

const BLOCK_HASH: Hash = Hash([7; 32]);
const LEADER: PublicKey = PublicKey([255; 32]);
const PAYLOAD_BYTES: usize = 400_000;
const DATA_SHARD_COUNT: usize = 8;
const PARITY_SHARD_COUNT: usize = 4;

struct Network {
    payload: Vec<u8>,
    assemblers: BTreeMap<PublicKey, Assembler>,
    packets: VecDeque<(Vec<PublicKey>, Shard)>,
    now: Duration,
    delivery_count: usize,
    request_count: usize,
    copy_count: usize,
}

fn build_localities(sizes: &[usize]) -> Vec<Vec<PublicKey>> {
    let mut keys = (0..u8::MAX).map(|index| PublicKey([index; 32]));
    sizes.iter().map(|size| keys.by_ref().take(*size).collect()).collect()
}

impl Network {
    fn new(payload_bytes: usize, localities: &[Vec<PublicKey>], failed: &[PublicKey]) -> Self {
        let payload = Vec::from_iter((0..payload_bytes).map(|index| (index % 251) as u8));
        let Broadcast { manifest, shards, .. } =
            plan_broadcast(BLOCK_HASH, payload.clone(), localities, Some(0));
        let assignment = assign_relays(payload_bytes, localities, Some(0));
        let (mut assemblers, now) = (BTreeMap::<_, Assembler>::new(), Duration::ZERO);
        for peer in localities.concat().into_iter().filter(|peer| !failed.contains(peer)) {
            let roles = assignment.select_roles(|identity| *identity == peer, true);
            let assembler = assemblers.entry(peer).or_default();
            assert!(assembler.begin_assembly(BLOCK_HASH, manifest.clone(), roles, now));
        }
        let (packets, [delivery_count, request_count, copy_count]) = (shards.into(), [0; 3]);
        Self { payload, assemblers, packets, now, delivery_count, request_count, copy_count }
    }

    fn apply_events(&mut self, peer: PublicKey) {
        while let Some(event) = self.assemblers.get_mut(&peer).and_then(Assembler::pop_event) {
            match event {
                Event::Relay { recipients, shard } => self.packets.push_back((recipients, shard)),
                Event::Request { relay, shard_index, .. } => {
                    self.request_count += 1;
                    self.send_request(peer, relay, shard_index);
                }
                Event::PayloadAvailable { bytes, .. } => {
                    self.delivery_count += usize::from(bytes == self.payload)
                }
            }
        }
    }

    fn send_request(&mut self, sender: PublicKey, relay: PublicKey, shard_index: u8) {
        if let Some(assembler) = self.assemblers.get_mut(&relay) {
            assembler.serve_request(&sender, &BLOCK_HASH, shard_index);
            self.apply_events(relay);
        }
    }

    /// Delivers every packet at once, and advances the time until no request is pending.
    fn run_until_idle(&mut self) {
        loop {
            let mut deadlines = Vec::new();
            for peer in Vec::from_iter(self.assemblers.keys().copied()) {
                let assembler = self.assemblers.get_mut(&peer).expect("the peer is running");
                deadlines.extend(assembler.request_overdue_parity(self.now));
                self.apply_events(peer);
            }
            if self.packets.is_empty() {
                let Some(deadline) = deadlines.into_iter().min() else { return };
                self.now = deadline;
            }
            while let Some((recipients, shard)) = self.packets.pop_front() {
                self.copy_count += recipients.len();
                for recipient in recipients {
                    if let Some(assembler) = self.assemblers.get_mut(&recipient) {
                        assembler.add_shard(LEADER, shard.clone(), self.now);
                        self.apply_events(recipient);
                    }
                }
            }
        }
    }
}

#[test]
fn without_a_fault_only_the_relays_get_the_parity_of_a_large_payload() {
    for (payload_bytes, parity_recipient_count) in [(PAYLOAD_BYTES, 3), (200_000, 75)] {
        let mut network = Network::new(payload_bytes, &build_localities(&[30, 25, 20]), &[]);
        network.run_until_idle();
        assert_eq!((network.delivery_count, network.request_count), (75, 0));
        let expected = 75 * DATA_SHARD_COUNT + parity_recipient_count * PARITY_SHARD_COUNT;
        assert_eq!(network.copy_count, expected, "{payload_bytes} bytes");
    }
}

#[test]
fn a_locality_rebuilds_the_payload_before_a_fetch_without_any_third_of_its_relays() {
    for size in [3, 6, 12] {
        let localities = build_localities(&[size]);
        for mask in (0..1_u32 << size).filter(|mask| mask.count_ones() as usize == size / 3) {
            let failed = localities[0].iter().filter(|peer| mask >> peer.0[0] & 1 == 1);
            let mut network =
                Network::new(256 << 10, &localities, &Vec::from_iter(failed.copied()));
            network.run_until_idle();
            assert_eq!(network.delivery_count, size - size / 3, "{size} relays, mask {mask:b}");
            assert!(network.now < compute_transfer_time(256 << 10));
        }
    }
}

#[test]
fn a_payload_arrives_in_two_hops_despite_a_silent_relay_in_each_locality() {
    for sizes in [[3, 4, 4], [4, 12, 30], [6, 6, 3], [30, 4, 30]] {
        let localities = build_localities(&sizes);
        let failed = [0, 1, 2].map(|index| localities[index][index]);
        let mut network = Network::new(1 << 20, &localities, &failed);
        network.run_until_idle();
        assert_eq!(network.delivery_count, sizes.iter().sum::<usize>() - 3, "{sizes:?}");
    }
}

#[test]
fn one_silent_relay_costs_each_member_one_request() {
    let localities = build_localities(&[30]);
    let mut network = Network::new(PAYLOAD_BYTES, &localities, &localities[0][..1]);
    network.run_until_idle();
    assert_eq!((network.delivery_count, network.request_count), (29, 29 - PARITY_SHARD_COUNT));
}

#[test]
fn a_request_is_served_once_and_only_for_a_recipient_of_the_plan() {
    let localities = build_localities(&[30]);
    let [relay, early, late, expired] = [8, 20, 21, 22].map(|index| localities[0][index]);
    let mut network = Network::new(PAYLOAD_BYTES, &localities, &[]);
    let mut count_copies = |sender, shard_index| {
        (0..2).for_each(|_| network.send_request(sender, relay, shard_index));
        network.run_until_idle();
        std::mem::take(&mut network.copy_count)
    };
    assert_eq!(count_copies(early, 8), 30 * DATA_SHARD_COUNT + PARITY_SHARD_COUNT + 1);
    let requests = [(early, 8), (late, 0), (late, 9), (late, 255), (LEADER, 8), (late, 8)];
    assert_eq!(requests.map(|(sender, index)| count_copies(sender, index)), [0, 0, 0, 0, 0, 1]);
    let assembler = network.assemblers.get_mut(&relay).expect("the relay is running");
    assembler.remove_expired_shards(Duration::from_secs(2));
    assembler.serve_request(&expired, &BLOCK_HASH, 8);
    assert!(assembler.pop_event().is_none());
}

#[test]
fn a_node_on_a_slow_link_requests_nothing_while_its_shards_arrive() {
    let localities = build_localities(&[30]);
    let mut network = Network::new(PAYLOAD_BYTES, &localities, &[]);
    let assembler = network.assemblers.get_mut(&localities[0][20]).expect("the node is running");
    for ((_, shard), index) in network.packets.drain(..DATA_SHARD_COUNT).zip(1..) {
        let now = index * compute_transfer_time(PAYLOAD_BYTES) / 4;
        assembler.request_overdue_parity(now);
        assert!(assembler.pop_event().is_none(), "before shard {index}");
        assembler.add_shard(LEADER, shard, now);
    }
    assert!(matches!(assembler.pop_event(), Some(Event::PayloadAvailable { .. })));
}

#[test]
fn no_plan_and_no_order_of_requests_makes_a_relay_send_a_copy_twice() {
    let Broadcast { manifest, shards, .. } =
        plan_broadcast(BLOCK_HASH, vec![1; 256 << 10], &[], None);
    for seed in 0..200 {
        let mut randomness = Randomness::from_seed(seed);
        let mut sample_below = |limit| randomness.sample_index(limit);
        // A faulty leader may list a node several times.
        let key_count = 2 + sample_below(100);
        let mut localities = vec![Vec::new(); 1 + sample_below(4)];
        for members in &mut localities {
            let length = sample_below(15);
            members.extend((0..length).map(|_| PublicKey([sample_below(key_count) as u8; 32])));
        }
        let members = [localities.concat(), vec![LEADER]].concat();
        let own = members[sample_below(members.len())];
        let assignment = assign_relays(256 << 10, &localities, Some(sample_below(5)));
        let roles = assignment.select_roles(|identity| *identity == own, true);
        let (mut assembler, mut now) = (Assembler::default(), Duration::ZERO);
        assembler.begin_assembly(BLOCK_HASH, manifest.clone(), roles, now);
        for _ in 0..100 {
            now += Duration::from_millis(sample_below(8) as u64);
            match sample_below(8) {
                0 => assembler.add_shard(LEADER, shards[sample_below(12)].1.clone(), now),
                1 => _ = assembler.request_overdue_parity(now),
                _ => {
                    let sender = members[sample_below(members.len())];
                    assembler.serve_request(&sender, &BLOCK_HASH, 6 + sample_below(8) as u8);
                }
            }
        }
        let (mut copies, mut request_count) = (BTreeSet::new(), 0);
        while let Some(event) = assembler.pop_event() {
            request_count += usize::from(matches!(event, Event::Request { .. }));
            if let Event::Relay { recipients, shard } = event {
                assert!(
                    recipients.iter().all(|key| copies.insert((shard.index, *key))),
                    "seed {seed}"
                );
            }
        }
        assert!(request_count <= 2 * PARITY_SHARD_COUNT, "seed {seed}");
    }
}
