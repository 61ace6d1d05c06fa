//! The bytes and the work that one peer, or any number of non-validators, can cause.

use std::time::Duration;

use handoff_chain::ChunkId;
use handoff_sync::{Message, Request, Response};
use handoff_types::{Epoch, Height, Peer, PublicKey, get_encoded_size};

use crate::cluster::{CLIENT, Cluster, Node};

/// Sends `message` 2,000 times to server 0 at one instant. Counts the responses other than `Busy`.
fn count_responses(
    cluster: &mut Cluster,
    message: Message,
    get_peer: impl Fn(u8) -> Peer,
) -> usize {
    let (now, bytes) = (cluster.get_time(), message.to_bytes());
    let Node { synchronizer, transport, .. } = &mut cluster.nodes[0];
    for index in 0..2000 {
        synchronizer.handle_message(&get_peer(index as u8), &bytes, now, transport).unwrap();
    }
    let responses = transport.sent.drain(..).map(|(_, bytes)| Message::from_bytes(&bytes).unwrap());
    responses
        .filter(|message| !matches!(message, Message::Response { response: Response::Busy, .. }))
        .count()
}

#[test]
fn extra_identities_give_a_validator_no_extra_budget() {
    let mut cluster = Cluster::new(1, 10);
    let validator = cluster.identities[1];
    let request = Request::Chunk { height: Height(0), id: ChunkId::ApplicationTable(0) };
    let get_peer = |index| Peer::new([PublicKey([index; 32]), validator]);
    let response_count =
        count_responses(&mut cluster, Message::Request { id: 1, request }, get_peer);
    assert!((64..100).contains(&response_count), "{response_count}");
}

#[test]
fn history_queries_use_the_shared_budget() {
    let get_peer = |index| Peer::new([PublicKey([index; 32])]);
    let response_count = count_responses(
        &mut Cluster::new(1, 10),
        Message::HistoryQuery { sent_at_ms: 0 },
        get_peer,
    );
    assert!((1..1000).contains(&response_count), "{response_count}");
}

#[test]
fn an_offer_with_more_handoffs_than_a_page_is_refused() {
    let mut cluster = Cluster::new(1, 10);
    cluster.run_epochs(3);
    cluster.fault = Box::new(|_, mut response| {
        if let Response::Offer(offer) = &mut response {
            // The verifier accepts a repeated handoff.
            offer.handoffs.resize(256, offer.handoffs[2].clone());
        }
        Some(response)
    });
    cluster.run_for(1000);
    assert_eq!(cluster.installed_count, 0);
    cluster.fault = Box::new(|_, response| Some(response));
    cluster.run_until(5000, Cluster::is_client_current);
}

#[test]
fn an_oversized_page_does_not_reach_the_replica() {
    let mut cluster = Cluster::new(1, 10);
    cluster.commit_transfers(2000);
    cluster.publish_blocks();
    cluster.fault = Box::new(|_, mut response| {
        if let Response::Blocks(page) = &mut response {
            let block = page.blocks[0].clone();
            page.blocks.resize((20 << 20) / get_encoded_size(&block), block);
        }
        Some(response)
    });
    cluster.run_for(200);
    assert!(!cluster.is_client_current());
    cluster.fault = Box::new(|_, response| Some(response));
    cluster.run_until(5000, Cluster::is_client_current);
}

#[test]
fn non_validators_share_one_budget_for_fruitless_verification() {
    let mut cluster = Cluster::new(1, 10);
    cluster.run_epochs(2);
    let summary = cluster.chain.ledger.get_epoch_summary(Epoch(2)).unwrap();
    let page = vec![summary.handoff.clone().unwrap(); 256];
    let observers: Vec<_> = (0..128).map(|index| PublicKey([index; 32])).collect();
    let validators = std::mem::replace(&mut cluster.nodes[CLIENT].transport.peers, observers);
    let mut page_count = 0;
    for _ in 0..1000 {
        cluster.elapsed += Duration::from_millis(10);
        let now = cluster.get_time();
        let Node { synchronizer, transport, ledger, .. } = &mut cluster.nodes[CLIENT];
        synchronizer.update_head(ledger.get_view(), ledger.get_head(), Some(transport.peers[0]));
        synchronizer.handle_timeout(now, transport).unwrap();
        for (recipient, bytes) in std::mem::take(&mut transport.sent) {
            if let Ok(Message::Request { id, .. }) = Message::from_bytes(&bytes) {
                let response = Response::Handoffs(page.clone());
                let (peer, bytes) =
                    (Peer::new([recipient]), Message::Response { id, response }.to_bytes());
                synchronizer.handle_message(&peer, &bytes, now, transport).unwrap();
                page_count += 1;
            }
        }
    }
    // A page takes up to 0.3 s, and the budget is a fifth of the 10 s.
    assert!((2..=8).contains(&page_count), "{page_count}");
    cluster.nodes[CLIENT].transport.peers = validators;
    cluster.run_until(200, Cluster::is_client_current);
}
