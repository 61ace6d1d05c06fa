//! Nodes that respond to a submission with another id than the transaction's.

use axum::routing::{get, post};
use axum::{Json, Router};
use handoff_api::binary::encode_results;
use handoff_api::{BatchItem, Commit, TransactionStatus, headers};
use handoff_client::{Client, ClientError, NodeClient};
use handoff_crypto::SigningKey;
use handoff_types::{
    Action, ChainId, Epoch, Hash, Nonce, Outcome, Position, SigningDomain, Transaction,
    TransactionBody, TransactionId,
};

const CHAIN_ID: ChainId = ChainId([1; 32]);
const GENESIS_HASH: Hash = Hash([2; 32]);

fn sign_transaction(nonce: u64) -> Transaction {
    let key = SigningKey::from_seed(&[3; 32]);
    let (sender, action) = (key.get_public_key(), Action::Leave {});
    TransactionBody { sender, nonce: Nonce(nonce), expires_at_ms: (1 << 48) - 1, action }
        .sign(SigningDomain { chain_id: CHAIN_ID, genesis_hash: Some(GENESIS_HASH) }, &key)
}

/// The node names `chain_id`, and responds to every request with a commit of `id`.
async fn start_node(chain_id: ChainId, id: TransactionId) -> String {
    let status =
        TransactionStatus::from(Commit::new(id, Position(0), Epoch(0), Outcome::Transferred));
    let map = [
        (headers::CHAIN_ID, chain_id.to_string()),
        (headers::GENESIS_HASH, GENESIS_HASH.to_string()),
    ];
    let results = encode_results(&[BatchItem::Status(status.clone())]);
    let router = Router::new()
        .route("/v1/transactions", post((map.clone(), Json(status.clone()))))
        .route("/v1/transactions/{id}", get((map.clone(), Json(status))))
        .route("/v1/transactions/batch", post((map, results)));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.expect("a port is free");
    let url = format!("http://{}", listener.local_addr().expect("the socket is bound"));
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

#[tokio::test]
async fn a_response_with_the_id_of_another_transaction_or_chain_is_invalid() {
    let (batch, other_chain_id) = ([sign_transaction(0)], ChainId([4; 32]));
    let (transaction, expected) = (&batch[0], batch[0].body.compute_id(&CHAIN_ID));
    let honest_url = start_node(CHAIN_ID, expected).await;
    for (chain_id, id) in [
        (CHAIN_ID, sign_transaction(1).body.compute_id(&CHAIN_ID)),
        (other_chain_id, transaction.body.compute_id(&other_chain_id)),
    ] {
        let url = start_node(chain_id, id).await;
        let node = NodeClient::new(&url).expect("the URL is valid");
        for error in [
            node.submit_transaction(transaction).await.err(),
            node.enqueue_transaction(transaction).await.err(),
            node.submit_batch(batch.to_vec()).await.err(),
            node.get_transaction(&expected).await.err(),
        ] {
            assert!(matches!(error, Some(ClientError::InvalidResponse { .. })), "{error:?}");
        }
        // A new client starts at a random node.
        for _ in 0..8 {
            let create_client = || {
                Client::with_genesis_hash([&url, &honest_url], GENESIS_HASH)
                    .expect("the URLs are valid")
            };
            for result in [
                create_client().submit_transaction(transaction).await,
                create_client().submit_batch(&batch).await.remove(0),
            ] {
                assert_eq!(result.map(|commit| commit.id), Ok(expected));
            }
        }
    }
}
