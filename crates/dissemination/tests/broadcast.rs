//! Planned broadcasts, delivered through real assemblers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use handoff_dissemination::{
    Assembler, Broadcast, Event, Manifest, RelayDuty, assign_relays, plan_broadcast,
};
use handoff_types::limits::MAX_PAYLOAD_BYTES;
use handoff_types::{Hash, PublicKey};

const BLOCK_HASH: Hash = Hash([7; 32]);
const LEADER: PublicKey = PublicKey([255; 32]);
const NOW: Duration = Duration::ZERO;

fn build_payload(byte_count: usize) -> Vec<u8> {
    (0..byte_count).map(|index| (index % 251) as u8).collect()
}

fn build_localities(sizes: &[usize]) -> Vec<Vec<PublicKey>> {
    let mut keys = (0..u8::MAX).map(|index| PublicKey([index; 32]));
    sizes.iter().map(|size| keys.by_ref().take(*size).collect()).collect()
}

/// Counts the recipients that rebuild the payload while `failed_peers` do nothing.
fn count_deliveries(
    byte_count: usize,
    localities: &[Vec<PublicKey>],
    failed_peers: &[PublicKey],
) -> usize {
    let payload = build_payload(byte_count);
    let Broadcast { manifest, mut duties, shards } =
        plan_broadcast(BLOCK_HASH, payload.clone(), localities, Some(0));
    let mut assemblers = BTreeMap::<_, Assembler>::new();
    for peer in localities.concat().into_iter().filter(|peer| !failed_peers.contains(peer)) {
        let (assembler, duties) = (assemblers.entry(peer).or_default(), duties.remove(&peer));
        assert!(assembler.begin_assembly(
            BLOCK_HASH,
            manifest.clone(),
            duties.unwrap_or_default(),
            NOW
        ));
    }
    let (mut queue, mut delivery_count) = (VecDeque::from(shards), 0);
    while let Some((recipients, shard)) = queue.pop_front() {
        for recipient in recipients {
            let Some(assembler) = assemblers.get_mut(&recipient) else { continue };
            assembler.add_shard(LEADER, shard.clone(), NOW);
            while let Some(event) = assembler.pop_event() {
                match event {
                    Event::Relay { recipients, shard } => queue.push_back((recipients, shard)),
                    Event::PayloadAvailable { bytes, .. } => {
                        delivery_count += usize::from(bytes == payload)
                    }
                    Event::Request { .. } => panic!("no parity shard is deferred"),
                }
            }
        }
    }
    delivery_count
}

#[test]
fn every_recipient_rebuilds_a_payload_of_any_size() {
    for sizes in [&[1][..], &[2, 1, 3], &[3, 3, 3, 3], &[7, 2, 30], &[61, 5]] {
        for byte_count in [1, 24 << 10, (24 << 10) + 1, 100_001, MAX_PAYLOAD_BYTES] {
            let actual = count_deliveries(byte_count, &build_localities(sizes), &[]);
            assert_eq!(actual, sizes.iter().sum::<usize>(), "{byte_count} bytes to {sizes:?}");
        }
    }
}

#[test]
fn a_locality_rebuilds_the_payload_without_any_third_of_its_relays() {
    for (size, byte_count) in [(3, 1000), (3, 70_000), (6, 60_000), (6, 400_000), (12, 400_000)] {
        let localities = build_localities(&[size]);
        for failed_peers in localities[0].windows(size / 3) {
            let actual = count_deliveries(byte_count, &localities, failed_peers);
            assert_eq!(actual, size - size / 3, "{byte_count} bytes to {size} recipients");
        }
    }
}

#[test]
fn a_large_payload_arrives_despite_a_silent_relay_in_each_locality() {
    for sizes in [[3, 4, 4], [4, 12, 30], [6, 6, 3], [30, 4, 30]] {
        let localities = build_localities(&sizes);
        let failed_peers = [0, 1, 2].map(|index| localities[index][index]);
        let actual = count_deliveries(1 << 20, &localities, &failed_peers);
        assert_eq!(actual, sizes.iter().sum::<usize>() - failed_peers.len(), "{sizes:?}");
    }
}

#[test]
fn invalid_manifests_duties_and_shards_are_refused() {
    let Broadcast { manifest, shards, .. } =
        plan_broadcast(BLOCK_HASH, build_payload(1000), &build_localities(&[3]), None);
    let mut assembler = Assembler::default();
    let build_duties = |count| vec![RelayDuty { shard_index: 0, recipients: vec![LEADER; count] }];
    let oversized = plan_broadcast(BLOCK_HASH, build_payload(MAX_PAYLOAD_BYTES + 1), &[], None);
    for (manifest, duties) in [
        (Manifest { shard_hashes: Vec::new(), ..manifest.clone() }, Vec::new()),
        (oversized.manifest, Vec::new()),
        (manifest.clone(), build_duties(2)),
    ] {
        assert!(!assembler.begin_assembly(BLOCK_HASH, manifest, duties, NOW));
    }
    assert!(assembler.begin_assembly(BLOCK_HASH, manifest, build_duties(1), NOW));
    let mut altered = shards[0].1.clone();
    altered.bytes[0] ^= 1;
    for (shard, expected_count) in [(&altered, 0), (&shards[0].1, 2), (&shards[0].1, 0)] {
        assembler.add_shard(LEADER, shard.clone(), NOW);
        assert_eq!(std::iter::from_fn(|| assembler.pop_event()).count(), expected_count);
    }
}

#[test]
fn shards_of_earlier_blocks_postpone_a_fetch_by_a_bounded_time() {
    let (mut assembler, mut shards) = (Assembler::default(), Vec::new());
    for index in 0..=64 {
        let broadcast = plan_broadcast(Hash([index; 32]), build_payload(128 << 10), &[], None);
        assert!(assembler.begin_assembly(Hash([index; 32]), broadcast.manifest, Vec::new(), NOW));
        shards.extend(broadcast.shards.into_iter().take(7));
    }
    let mut progress_times = Vec::new();
    for ((_, shard), index) in shards.into_iter().zip(1..=64 * 7) {
        assembler.add_shard(LEADER, shard, index * Duration::from_millis(40));
        progress_times.extend(assembler.get_progress(&Hash([64; 32])).map(|(at, _)| at));
    }
    assert_eq!(progress_times.first(), Some(&Duration::from_millis(40)));
    assert_eq!(progress_times.last(), Some(&Duration::from_millis(2048)));
}

#[test]
fn a_relay_with_too_many_copies_has_no_onward_relays() {
    let [relay, other] = [1, 2].map(|index| PublicKey([index; 32]));
    let mut localities = build_localities(&[3, 3]);
    let list_relays = |localities: &[_]| {
        assign_relays(MAX_PAYLOAD_BYTES, localities, Some(0)).list_onward_relays(&relay)
    };
    assert_eq!(list_relays(&localities), [PublicKey([3; 32]), PublicKey([4; 32])]);
    localities.extend(vec![vec![relay, other, other]; 28]);
    assert_eq!(list_relays(&localities), []);
}
