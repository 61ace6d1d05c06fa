//! Mock providers, and the proofs that they serve.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{StatusCode, Uri};
use axum::routing::get;
use axum::{Json, Router};
use handoff_api::{
    ApiError, BalanceProofInfo, CheckpointInfo, ConsistencyProof, ErrorCode, Handoff, HandoffPage,
    ReceiptPage,
};
use handoff_client::{LightClient, LightClientError, NodeClient, get_unix_time_ms};
use handoff_ledger::prove_balance;
use handoff_ledger::testing::{TestChain, build_parameters, derive_account};
use handoff_types::*;
use handoff_verifier::{Evidence, HandoffHistory, TrustedState};
use parking_lot::Mutex;

/// What a provider serves.
#[derive(Clone)]
pub struct Proofs {
    pub handoffs: Vec<SignedHandoff>,
    /// `first_page` replaces `handoffs` in the page from epoch 1.
    pub first_page: Option<Vec<SignedHandoff>>,
    pub checkpoint: SignedCheckpoint,
    /// `balance` is served for every account.
    pub balance: BalanceProofInfo,
    /// The provider responds with `not_found` in place of `balance`.
    pub lacks_account: bool,
    /// The proof is served for every pair of sizes.
    pub consistency_proof: Vec<Hash>,
    /// Unless it is empty, consistency proofs are computed from it.
    pub leaf_hashes: Vec<Hash>,
    /// A consistency proof from a smaller log is `pruned`.
    pub oldest_position: u64,
    /// Each is served with its handoff.
    pub preimages: Vec<GenerationPreimage>,
    pub genesis: Genesis,
    /// If it is set, each page has one handoff and takes this long.
    pub page_delay: Option<Duration>,
    /// `receipt_page` is served for every account and cursor.
    pub receipt_page: Option<ReceiptPage>,
}

/// Returns a chain in epoch 2, its genesis state and its proofs.
pub fn build_chain() -> (TestChain, TrustedState, Proofs) {
    let mut chain = TestChain::new(4, build_parameters());
    // The light client reads the real clock, so the blocks need recent timestamps.
    chain.time_ms = get_unix_time_ms();
    let genesis_state = TrustedState::from_genesis(&chain.genesis).expect("genesis is valid");
    let state = TrustedState { trusted_at_ms: chain.time_ms, ..genesis_state };
    chain.finish_epoch();
    chain.finish_epoch();
    let summaries = chain.ledger.iter_epoch_summaries(Epoch(1));
    let handoffs = summaries.filter_map(|summary| summary.handoff.clone()).collect();
    let checkpoint = chain.sign_checkpoint(chain.ledger.compute_checkpoint());
    let account = derive_account(0);
    let (balance, path) = prove_balance(&chain.ledger, &account).expect("the account exists");
    let balance = BalanceProof { account, balance, path, checkpoint: checkpoint.clone() }.into();
    let (first_page, lacks_account, consistency_proof) = Default::default();
    let genesis = chain.genesis.clone();
    (
        chain,
        state,
        Proofs {
            handoffs,
            first_page,
            checkpoint,
            balance,
            lacks_account,
            consistency_proof,
            leaf_hashes: Vec::new(),
            oldest_position: 0,
            preimages: Vec::new(),
            genesis,
            page_delay: None,
            receipt_page: None,
        },
    )
}

pub fn append_epochs(chain: &mut TestChain, proofs: &mut Proofs, epoch_count: usize) {
    (0..epoch_count).for_each(|_| chain.finish_epoch());
    let summaries = chain.ledger.iter_epoch_summaries(Epoch(1));
    proofs.handoffs = summaries.filter_map(|summary| summary.handoff.clone()).collect();
    proofs.checkpoint = chain.sign_checkpoint(chain.ledger.compute_checkpoint());
}

pub type SharedProofs = Arc<Mutex<Proofs>>;

pub fn parse_parameter(uri: &Uri, name: &str) -> usize {
    let mut pairs = uri.query().unwrap_or_default().split('&');
    let value = pairs.find_map(|pair| pair.strip_prefix(name)?.strip_prefix('=')?.parse().ok());
    value.expect("the query has the parameter")
}

pub fn compute_root(leaf_hashes: &[Hash]) -> Hash {
    let mut frontier = merkle::Frontier::default();
    leaf_hashes.iter().for_each(|hash| frontier.append_leaf(*hash));
    frontier.compute_root()
}

/// Returns the root of the `size` leaves that end before index `end`, and then its siblings.
pub fn prove_subtree(leaf_hashes: &[Hash], end: usize, size: usize) -> Vec<Hash> {
    if leaf_hashes.len() == size {
        return vec![compute_root(leaf_hashes)];
    }
    let (left, right) = leaf_hashes.split_at(leaf_hashes.len().next_power_of_two() / 2);
    let (mut proof, sibling) = match end <= left.len() {
        true => (prove_subtree(left, end, size), right),
        false => (prove_subtree(right, end - left.len(), size), left),
    };
    proof.push(compute_root(sibling));
    proof
}

async fn serve_consistency_proof(
    State(proofs): State<SharedProofs>,
    uri: Uri,
) -> Result<Json<ConsistencyProof>, (StatusCode, Json<ApiError>)> {
    let [old_size, new_size] = ["old_size", "new_size"].map(|name| parse_parameter(&uri, name));
    let proofs = proofs.lock();
    if (old_size as u64) < proofs.oldest_position {
        return Err((StatusCode::GONE, Json(ApiError::new(ErrorCode::Pruned, "mock"))));
    }
    let proof = proofs.leaf_hashes.get(..new_size).map_or_else(
        || proofs.consistency_proof.clone(),
        |leaf_hashes| prove_subtree(leaf_hashes, old_size, 1 << old_size.trailing_zeros()),
    );
    Ok(Json(ConsistencyProof { proof }))
}

pub async fn serve_handoffs(State(proofs): State<SharedProofs>, uri: Uri) -> Json<HandoffPage> {
    let from = parse_parameter(&uri, "from");
    let page_delay = proofs.lock().page_delay;
    tokio::time::sleep(page_delay.unwrap_or_default()).await;
    let proofs = proofs.lock();
    let handoffs = proofs.first_page.as_ref().filter(|_| from == 1).unwrap_or(&proofs.handoffs);
    let page = handoffs.iter().skip(from - 1).take(page_delay.map_or(usize::MAX, |_| 1));
    let encode_handoff = |handoff: &SignedHandoff| {
        let mut preimages = proofs.preimages.iter();
        let preimage = preimages.find(|preimage| preimage.matches_statement(&handoff.statement));
        Handoff { generation_preimage: preimage.cloned(), ..handoff.into() }
    };
    Json(HandoffPage { handoffs: page.map(encode_handoff).collect() })
}

/// The provider serves the present content of the returned [`SharedProofs`].
pub async fn start_provider(proofs: &Proofs) -> (NodeClient, SharedProofs) {
    start_silent_provider(proofs, Duration::ZERO).await
}

/// The provider ignores its connections for `silence`.
pub async fn start_silent_provider(
    proofs: &Proofs,
    silence: Duration,
) -> (NodeClient, SharedProofs) {
    let proofs = Arc::new(Mutex::new(proofs.clone()));
    let serve_balance = async |proofs: State<SharedProofs>| {
        let (proofs, error) =
            (proofs.lock(), ApiError::new(ErrorCode::NotFound, "no such account"));
        let balance = (!proofs.lacks_account).then(|| Json(proofs.balance.clone()));
        balance.ok_or((StatusCode::NOT_FOUND, Json(error)))
    };
    let serve_checkpoint =
        async |proofs: State<SharedProofs>| Json(CheckpointInfo::from(&proofs.lock().checkpoint));
    let serve_genesis = async |proofs: State<SharedProofs>| Json(proofs.lock().genesis.clone());
    let serve_page = async |proofs: State<SharedProofs>| Json(proofs.lock().receipt_page.clone());
    let router = Router::new()
        .route("/v1/accounts/{id}/receipts", get(serve_page))
        .route("/health/live", get(async || ()))
        .route("/v1/genesis", get(serve_genesis))
        .route("/v1/handoffs", get(serve_handoffs))
        .route("/v1/accounts/{id}/proof", get(serve_balance))
        .route("/v1/consistency-proof", get(serve_consistency_proof))
        .route("/v1/checkpoint", get(serve_checkpoint))
        .with_state(proofs.clone());
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.expect("a port is free");
    let url = format!("http://{}", listener.local_addr().expect("the socket is bound"));
    tokio::spawn(async move {
        tokio::time::sleep(silence).await;
        axum::serve(listener, router).await
    });
    (NodeClient::new(&url).expect("the URL is valid"), proofs)
}

pub async fn start_client(state: &TrustedState, providers: &[&Proofs]) -> LightClient {
    let mut clients = Vec::new();
    for proofs in providers {
        clients.push(start_provider(proofs).await.0);
    }
    LightClient::new(state.clone(), clients)
}

/// Replaces the handoff at `index` by another one with a valid signature.
pub fn fork_handoff(chain: &TestChain, proofs: &Proofs, index: usize) -> Proofs {
    let mut fork = proofs.clone();
    let SignedHandoff { statement, signature } = &mut fork.handoffs[index];
    statement.validator_set_hash = Hash::default();
    *signature = chain.sign_message(Epoch(index as u64), &statement.encode_message());
    fork
}

/// Replaces the checkpoint by one with a valid signature.
pub fn fork_checkpoint(
    chain: &TestChain,
    proofs: &Proofs,
    change_checkpoint: impl FnOnce(&mut Checkpoint),
) -> Proofs {
    let mut checkpoint = proofs.checkpoint.checkpoint.clone();
    change_checkpoint(&mut checkpoint);
    Proofs { checkpoint: chain.sign_checkpoint(checkpoint), ..proofs.clone() }
}

pub async fn expect_conflict(client: &mut LightClient) -> Evidence {
    let expected_state = client.get_state().clone();
    let result = client.update_state().await.map(drop);
    let Err(LightClientError::Conflict(evidence)) = result else {
        panic!("update_state returned {result:?}, expected a conflict");
    };
    assert_eq!(client.get_state(), &expected_state);
    evidence
}

/// The provider responds with `not_found` on every route that `router` lacks.
pub async fn start_gateway(router: Router) -> NodeClient {
    let error = ApiError::new(ErrorCode::NotFound, "no such route");
    let router = router.fallback((StatusCode::NOT_FOUND, Json(error)));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.expect("a port is free");
    let url = format!("http://{}", listener.local_addr().expect("the socket is bound"));
    tokio::spawn(axum::serve(listener, router).into_future());
    NodeClient::new(&url).expect("the URL is valid")
}

/// Returns the proofs of a chain that was restored to the genesis of `chain` after its last block.
pub fn build_recovered_chain(chain: &TestChain, lost: &Proofs) -> Proofs {
    let (mut recovered_chain, mut recovered) =
        (TestChain::new(4, build_parameters()), lost.clone());
    recovered_chain.time_ms = chain.time_ms + 1;
    // Other dealers give the recovered chain another group key.
    recovered_chain.commit_action(3, Action::Leave {});
    append_epochs(&mut recovered_chain, &mut recovered, 2);
    recovered
}

/// Returns the state that a release before 0.5.0 saves after an update from `proofs`.
pub async fn build_state_without_history(
    genesis_state: &TrustedState,
    proofs: &Proofs,
) -> TrustedState {
    let mut client = start_client(genesis_state, &[proofs]).await;
    client.update_state().await.expect("the proofs are valid");
    TrustedState { history: HandoffHistory::default(), ..client.get_state().clone() }
}
