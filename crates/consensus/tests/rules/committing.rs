//! What commits a block, live and in a page from a peer.

use std::sync::Arc;
use std::time::Duration;

use handoff_consensus::{ConsensusError, ConsensusMessage, VoteGroup};
use handoff_crypto::{GroupKey, ThresholdSignature};
use handoff_types::{
    Barrier, Block, CommitProof, CommittedBlocks, HandoffStatement, Hash, MultiSignature, Payload,
    ReconfigurationCommand, Round, SWITCH_TAIL_LENGTH, SharedPayload, SignedHandoff, Switch,
    VoteKind,
};

use crate::committee::{Committee, EPOCH, OWN_INDEX, QUORUM, TWO_THIRDS, build_block, build_round};

fn build_chain(rounds: [Round; 3]) -> [Block; 3] {
    let first = build_block(None, rounds[0]);
    let second = build_block(Some(&first), rounds[1]);
    let third = build_block(Some(&second), rounds[2]);
    [first, second, third]
}

/// Returns the number of blocks that a new node commits.
fn apply_page(
    blocks: &[Block],
    descendants: &[Block],
    (kind, certified, signers): (VoteKind, &Block, &[u16]),
) -> Result<usize, ConsensusError> {
    let mut committee = Committee::new();
    let certificate = committee.certify_block(kind, certified, signers).quorum;
    let descendants = descendants.iter().map(|block| block.header.clone()).collect();
    let page = CommittedBlocks {
        blocks: blocks.to_vec(),
        proof: CommitProof { descendants, certificate },
    };
    let committed = committee.node.handle_committed_blocks(page, Duration::ZERO)?;
    Ok(committed.map_or(0, |page| page.blocks.len()))
}

#[test]
fn only_a_commit_certificate_commits() {
    let (mut committee, chain) =
        (Committee::new(), build_chain([0, 1, 2].map(|offset| build_round(1, offset))));
    for block in &chain {
        assert!(committee.request_vote(block, None));
        committee.deliver_certificate(VoteKind::Prepare, block);
    }
    assert!(committee.node.take_committed_blocks(Duration::ZERO).is_none());
    committee.deliver_certificate(VoteKind::Commit, &chain[1]);
    assert_eq!(committee.node.take_committed_blocks(Duration::ZERO).unwrap().blocks.len(), 2);
}

#[test]
fn a_page_is_accepted_only_if_its_proof_covers_it() {
    let chain = build_chain([0, 1, 2].map(|index| build_round(1, index)));
    let proof = (VoteKind::Commit, &chain[2], QUORUM);
    assert_eq!(apply_page(&chain, &[], proof).unwrap(), 3);
    assert_eq!(apply_page(&chain[..1], &chain[1..], proof).unwrap(), 1);
    let mut altered = chain.clone();
    altered[1].payload =
        SharedPayload::from(Payload { barriers: vec![Barrier::default()], ..Payload::default() });
    assert!(matches!(apply_page(&altered, &[], proof), Err(ConsensusError::PayloadHash)));
    for (blocks, descendants) in
        [(&chain[..2], &[][..]), (&chain[1..], &[]), (&chain[..1], &chain[2..])]
    {
        assert!(matches!(apply_page(blocks, descendants, proof), Err(ConsensusError::BrokenChain)));
    }
    for proof in [(VoteKind::Prepare, &chain[2], QUORUM), (VoteKind::Commit, &chain[2], TWO_THIRDS)]
    {
        assert!(matches!(apply_page(&chain, &[], proof), Err(ConsensusError::Certificate(_))));
    }
    assert!(apply_page(&chain[..2], &[], (VoteKind::Prepare, &chain[2], QUORUM)).is_err());
}

#[test]
fn a_legacy_certificate_commits_only_a_parent_in_the_preceding_round() {
    let chain = build_chain([1, 2, 4].map(Round));
    let apply_legacy_page = |block_count: usize, certified_index: usize| {
        apply_page(&chain[..block_count], &[], (VoteKind::Prepare, &chain[certified_index], QUORUM))
    };
    assert_eq!(apply_legacy_page(1, 1).unwrap(), 1);
    assert!(matches!(apply_legacy_page(2, 1), Err(ConsensusError::BrokenChain)));
    assert!(matches!(apply_legacy_page(2, 2), Err(ConsensusError::BrokenChain)));
}

#[test]
fn a_timeout_keeps_the_ancestors_of_a_block_that_may_be_certified() {
    let (mut committee, parent) = (Committee::new(), build_block(None, build_round(1, 0)));
    let (conflicting, child) =
        (build_block(None, build_round(2, 0)), build_block(Some(&parent), build_round(3, 0)));
    assert!(committee.request_vote(&parent, None));
    assert!(committee.request_vote(&conflicting, Some(committee.build_justification(1, None))));
    committee.node.add_journaled_block(child.clone());
    committee.deliver_timeout_certificate(3, Some(&conflicting));
    committee.deliver_certificate(VoteKind::Commit, &child);
    assert_eq!(committee.node.take_committed_blocks(Duration::ZERO).unwrap().blocks.len(), 2);
}

fn replace_payload(mut block: Block, payload: Payload) -> Block {
    (block.header.payload_hash, block.payload) =
        (payload.compute_hash(), SharedPayload::from(payload));
    block
}

fn build_switch_block(round: Round) -> Block {
    let statement = HandoffStatement {
        chain_id: Default::default(),
        epoch: EPOCH.next(),
        validator_set_hash: Hash::default(),
        group_key: GroupKey::default(),
        transcript_hash: Hash::default(),
        log_size: 0,
        log_root: Hash::default(),
        timestamp_ms: 0,
        previous_hash: Hash::default(),
    };
    let handoff = SignedHandoff { statement, signature: ThresholdSignature::default() };
    let switch = Arc::new(Switch { handoff, readiness: MultiSignature::default() });
    let command = Some(ReconfigurationCommand::Switch(switch));
    replace_payload(build_block(None, round), Payload { command, ..Payload::default() })
}

#[test]
fn the_leader_of_a_switch_gets_no_vote_past_the_boundary() {
    let (mut committee, mut block) = (Committee::new(), build_switch_block(build_round(1, 0)));
    for index in 1..=SWITCH_TAIL_LENGTH + 1 {
        assert!(committee.request_vote(&block, None));
        block = build_block(Some(&block), build_round(1, index));
    }
    assert!(!committee.request_vote(&block, None));
}

#[test]
fn a_collector_passes_on_the_last_certificate_after_it_has_finished_the_epoch() {
    let (mut committee, mut block) = (Committee::new(), build_switch_block(build_round(1, 0)));
    let group =
        VoteGroup { members: [4, OWN_INDEX].into_iter().collect(), aggregators: vec![OWN_INDEX] };
    committee.routing.groups.push(group);
    committee.deliver_block(&block, None).unwrap();
    for index in 1..=SWITCH_TAIL_LENGTH {
        block = build_block(Some(&block), build_round(1, index));
        committee.deliver_block(&block, None).unwrap();
    }
    committee.deliver_certificate(VoteKind::Commit, &block);
    committee.node.take_committed_blocks(Duration::ZERO).unwrap();
    assert!(committee.node.get_core().is_finished());
    let messages = committee.run_node();
    assert!(matches!(messages[..], [ConsensusMessage::Certificate(_)]), "{messages:?}");
}

#[test]
fn a_certified_legacy_switch_commits_through_an_empty_descendant_only() {
    for barriers in [Vec::new(), vec![Barrier::default()]] {
        let (mut committee, switch) = (Committee::new(), build_switch_block(Round(5)));
        committee.node.add_journaled_block(switch.clone());
        let payload = Payload { barriers, ..Payload::default() };
        let child = replace_payload(build_block(Some(&switch), build_round(2, 0)), payload);
        let justification = committee.build_justification(1, Some(&switch));
        assert_eq!(committee.request_vote(&child, Some(justification)), child.payload.is_empty());
        committee.deliver_certificate(VoteKind::Commit, &child);
        let page = committee.node.take_committed_blocks(Duration::ZERO).unwrap();
        assert_eq!((page.blocks.len(), &page.proof.descendants[..]), (1, &[child.header][..]));
        let mut other = Committee::new();
        other.node.handle_committed_blocks(page, Duration::ZERO).unwrap();
        assert!(other.node.get_core().is_finished());
    }
}
