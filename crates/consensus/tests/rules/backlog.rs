//! The memory of a node that receives new blocks while it lacks an old one.

use std::time::Duration;

use handoff_consensus::PayloadCodec;
use handoff_types::{Barrier, Block, Height, Payload, SharedPayload, VoteKind, decode};

use crate::committee::{Committee, build_block, build_round};

struct Codec;

impl PayloadCodec for Codec {
    fn compress_payload(&self, payload: &SharedPayload) -> Vec<u8> {
        payload.encode_payload()
    }

    fn decompress_payload(&self, bytes: &[u8]) -> Option<SharedPayload> {
        decode(bytes).ok()
    }
}

/// Delivers and commits `block_count` blocks of 64 KiB but the first. The limits are a sixteenth of
/// the real ones, so each stands for 1 MiB.
fn build_backlog(block_count: u64) -> (Committee, Vec<Block>) {
    let mut tuning = handoff_consensus::TuningProfile::new(&Default::default(), 6, false);
    for window in [&mut tuning.leader_window, &mut tuning.voter_window, &mut tuning.tree_limit] {
        window.payload_bytes /= 16;
    }
    let mut committee = Committee::start_with_tuning(&[1; 6], Default::default(), 0, tuning);
    committee.safety.recover_with_nonce(Default::default(), false);
    let barriers = vec![Barrier::default(); (64 << 10) / size_of::<Barrier>()];
    let payload = SharedPayload::from(Payload { barriers, ..Payload::default() });
    let mut chain: Vec<Block> = Vec::new();
    for index in 0..block_count {
        let mut block = build_block(chain.last(), build_round(1, index));
        (block.header.payload_hash, block.payload) = (payload.get_hash(), payload.clone());
        if index > 0 {
            committee.deliver_block(&block, None).expect("the block is valid");
            committee.deliver_certificate(VoteKind::Commit, &block);
        }
        committee.node.convert_payloads(&Codec);
        chain.push(block);
    }
    (committee, chain)
}

fn count_decoded_blocks(committee: &Committee, chain: &[Block]) -> usize {
    let core = committee.node.get_core();
    chain.iter().filter_map(|block| core.get_block(&block.header.compute_hash())).count()
}

#[test]
fn a_backlog_stays_compressed_and_commits_a_few_blocks_at_a_time_before_the_next_vote() {
    let (mut committee, chain) = build_backlog(50);
    assert_eq!(count_decoded_blocks(&committee, &chain), 0);
    assert_eq!(committee.node.list_missing_blocks().len(), 1);
    assert_eq!(committee.node.get_core().find_first_held_height(), Some(Height(2)));
    assert!(committee.node.add_missing_block(&chain[0], Duration::ZERO).unwrap());
    let (mut other, mut heights) = (Committee::new(), Vec::new());
    loop {
        committee.node.convert_payloads(&Codec);
        assert!(count_decoded_blocks(&committee, &chain) <= 4);
        let Some(page) = committee.node.take_committed_blocks(Duration::ZERO) else { break };
        let page = other.node.handle_committed_blocks(page, Duration::ZERO).unwrap().unwrap();
        heights.extend(page.blocks.iter().map(|block| block.header.height.0));
    }
    assert_eq!(heights, Vec::from_iter(1..=50));
    assert!(committee.request_vote(&build_block(chain.last(), build_round(1, 50)), None));
}

#[test]
fn a_full_backlog_drops_its_older_half_at_once() {
    let heights = [56, 57, 85, 86]
        .map(|block_count| build_backlog(block_count).0.node.get_core().find_first_held_height());
    assert_eq!(heights, [2, 31, 31, 60].map(|height| Some(Height(height))));
}
