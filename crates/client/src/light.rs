//! A light client: it fetches proofs from providers that it does not trust, and compares them.
//!
//! One provider that answers correctly is enough for progress. A provider that fails or sends an
//! invalid proof is skipped. Two valid proofs that conflict stop the client, with evidence.
//! The client relies on a checkpoint only after a proof that it shares one log with the trusted one.
//! Only proofs whose signatures this client has verified are returned or compared.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use handoff_api::{ApiError, CheckpointInfo, ErrorCode, HandoffPage, MAX_PAGE_SIZE};
use handoff_crypto::hash_parts;
use handoff_types::{
    AccountId, BalanceProof, DecodeError, Epoch, Hash, Position, Receipt, SignedCheckpoint,
    SignedHandoff, merkle,
};
use handoff_verifier::{
    Evidence, HandoffHistory, MAX_CLOCK_DRIFT_MS, TrustedEpoch, TrustedState, VerifyError,
    get_consistency_sizes, verify_consistency,
};
use serde::{Deserialize, Serialize};

use crate::{ClientError, NodeClient, get_unix_time_ms};

/// A linked provider that answers its probes within this time always gets the full request timeout.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Above this number of proven checkpoints, `set_providers` drops those of unlisted providers.
const MAX_PROVEN_CHECKPOINT_COUNT: usize = 256;

#[derive(Debug, thiserror::Error)]
pub enum LightClientError {
    #[error("no provider is configured")]
    NoProviders,
    #[error(transparent)]
    Request(#[from] ClientError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Verify(#[from] VerifyError),
    #[error("the provider sent the receipt of position {actual}, expected {expected}")]
    WrongPosition { expected: Position, actual: Position },
    #[error("the provider sent the balance of account {actual}, expected {expected}")]
    WrongAccount { expected: AccountId, actual: AccountId },
    #[error("the provider's checkpoint has {log_size} entries, expected position {min_position}")]
    OldCheckpoint { min_position: Position, log_size: u64 },
    #[error(
        "the provider has pruned the log at position {log_size}, so it cannot prove that its log \
         extends the trusted one and those of the other providers: add a provider that keeps that \
         position, remove one whose log ends there, or start from a new state"
    )]
    PrunedLog { log_size: u64 },
    #[error("{0}")]
    Conflict(Evidence),
}

type Result<T> = std::result::Result<T, LightClientError>;

/// What one provider has proved. The proofs remain comparable even if a later step fails.
struct Update<'a> {
    provider: &'a NodeClient,
    /// They are consecutive, and begin after the trusted state's latest epoch.
    handoffs: Vec<SignedHandoff>,
    checkpoint: Option<SignedCheckpoint>,
    state: TrustedState,
    /// The provider answered `not_found`, but its checkpoint did not verify.
    is_not_found_discarded: bool,
    /// The sizes of the shorter logs whose pruned proofs `check_shorter_logs` has tolerated.
    unproven_log_sizes: Vec<u64>,
}

/// A response that is valid only with its checkpoint.
trait Proof {
    /// Whether the caller relies on the checkpoint even if it does not advance the trusted state.
    const IS_RETURNED: bool = true;

    fn get_checkpoint(&self) -> &SignedCheckpoint;

    /// `state` has verified the checkpoint.
    fn verify_content(&self, state: &TrustedState) -> Result<()>;
}

impl Proof for SignedCheckpoint {
    const IS_RETURNED: bool = false;

    fn get_checkpoint(&self) -> &SignedCheckpoint {
        self
    }

    fn verify_content(&self, _: &TrustedState) -> Result<()> {
        Ok(())
    }
}

impl Proof for Receipt {
    fn get_checkpoint(&self) -> &SignedCheckpoint {
        &self.checkpoint
    }

    fn verify_content(&self, state: &TrustedState) -> Result<()> {
        Ok(state.verify_receipt(self, get_unix_time_ms()).map(drop)?)
    }
}

impl Proof for BalanceProof {
    fn get_checkpoint(&self) -> &SignedCheckpoint {
        &self.checkpoint
    }

    fn verify_content(&self, state: &TrustedState) -> Result<()> {
        Ok(state.verify_balance(self, get_unix_time_ms()).map(drop)?)
    }
}

pub struct LightClient {
    state: TrustedState,
    /// Each successful call copies it into `state`.
    history: HandoffHistory,
    /// Whether `history` is known to cover the trusting period, as far as its limit allows.
    is_history_complete: bool,
    /// Once it is set, every call fails with it.
    conflict: Option<Evidence>,
    providers: Vec<NodeClient>,
    /// By [`hash_url`], the last checkpoint whose log was proved to be a prefix of the trusted log.
    proven_checkpoints: BTreeMap<Hash, TreeHead>,
    /// Saved prefixes of another log. They count once the trusted log is proved to extend that log.
    pending_prefixes: ProvenPrefixes,
}

/// The size and the Merkle root of a checkpoint's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct TreeHead {
    log_size: u64,
    log_root: Hash,
}

impl From<&SignedCheckpoint> for TreeHead {
    fn from(signed: &SignedCheckpoint) -> Self {
        Self { log_size: signed.checkpoint.log_size, log_root: signed.checkpoint.log_root }
    }
}

/// The providers' checkpoints whose logs were proved to be prefixes of one trusted log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProvenPrefixes {
    trusted_log: Option<TreeHead>,
    checkpoints: BTreeMap<Hash, TreeHead>,
}

/// Identifies `provider` in saved data, without a secret that its URL's path may contain.
fn hash_url(provider: &NodeClient) -> Hash {
    hash_parts(&[provider.get_url().as_bytes()])
}

pub(crate) fn get_thread_count() -> NonZeroUsize {
    std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN)
}

pub(crate) async fn run_blocking<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(job).await.expect("verification does not panic")
}

/// Fetches one page of the handoffs from epoch `from` to epoch `last`. It is never empty.
///
/// The epochs are consecutive, because the verifier skips a known epoch without verifying it.
async fn fetch_page(provider: &NodeClient, from: Epoch, last: Epoch) -> Result<Vec<SignedHandoff>> {
    PageReader::new(provider).fetch_page(from, last).await
}

/// Fetches consecutive pages of handoffs. Short pages share the time of a full one, so that a
/// provider cannot take a request timeout for each handoff.
pub struct PageReader<'a> {
    provider: &'a NodeClient,
    handoff_count: usize,
    /// It excludes the verification.
    elapsed: Duration,
}

impl<'a> PageReader<'a> {
    pub fn new(provider: &'a NodeClient) -> Self {
        Self { provider, handoff_count: 0, elapsed: Duration::ZERO }
    }

    async fn fetch_page(&mut self, from: Epoch, last: Epoch) -> Result<Vec<SignedHandoff>> {
        let limit =
            last.0.saturating_sub(from.0).saturating_add(1).min(MAX_PAGE_SIZE as u64) as usize;
        let result = self.get_handoffs(from, limit, Duration::from_secs(1)).await;
        let mut page = replace_not_found(self.provider, "handoffs", result)?.decode()?;
        page.truncate(limit);
        if page.is_empty() {
            return Err(create_stale_error(
                self.provider,
                format!("lacks the handoff to epoch {from}"),
            ));
        }
        for (handoff, expected) in page.iter().zip((from.0..).map(Epoch)) {
            let actual = handoff.statement.epoch;
            if actual != expected {
                return Err(VerifyError::EpochGap { expected, actual }.into());
            }
        }
        Ok(page)
    }

    /// Like [`NodeClient::get_handoffs`], but fails once the earlier pages have used their timeout.
    pub async fn get_handoffs(
        &mut self,
        from: Epoch,
        limit: usize,
        wait: Duration,
    ) -> std::result::Result<HandoffPage, ClientError> {
        let full_page_count = (self.handoff_count / MAX_PAGE_SIZE) as u32;
        let timeout = self.provider.timeout.saturating_mul(full_page_count + 1);
        if self.elapsed > timeout {
            let url = format!("{}/v1/handoffs", self.provider.get_url());
            return Err(ClientError::Timeout { url, timeout });
        }
        let started_at = Instant::now();
        let page = self.provider.get_handoffs(from, limit, wait).await?;
        self.handoff_count += page.handoffs.len().min(limit);
        self.elapsed += started_at.elapsed();
        Ok(page)
    }
}

/// An honest provider may be behind, so this error is retryable and is no failed verification.
fn create_stale_error(provider: &NodeClient, cause: String) -> LightClientError {
    let message = format!("{} {cause}", provider.get_url());
    ClientError::from(ApiError::new(ErrorCode::Stale, message)).into()
}

/// Reserves `not_found` for an absent entry or account. For `resource`, it becomes `stale`.
fn replace_not_found<T>(
    provider: &NodeClient,
    resource: &str,
    result: std::result::Result<T, ClientError>,
) -> Result<T> {
    result.map_err(|error| match error.get_code() {
        Some(ErrorCode::NotFound) => create_stale_error(provider, format!("serves no {resource}")),
        _ => error.into(),
    })
}

async fn fetch_checkpoint(provider: &NodeClient) -> Result<CheckpointInfo> {
    replace_not_found(provider, "checkpoint", provider.get_checkpoint().await)
}

/// Lowers a `trusted_at_ms` that `restore_trust` took from a fast clock, since it fails every handoff.
/// The new value is the stored checkpoint's timestamp, because `now_ms` would renew expired trust.
fn clamp_trust_start(mut state: TrustedState, now_ms: u64) -> TrustedState {
    let Some(signed) = &state.checkpoint else { return state };
    let checkpoint_ms = signed.checkpoint.timestamp_ms;
    if state.trusted_at_ms > now_ms.max(checkpoint_ms).saturating_add(MAX_CLOCK_DRIFT_MS) {
        state.trusted_at_ms = checkpoint_ms;
    }
    state
}

impl Update<'_> {
    /// Verifies each page before it requests the next, so a provider cannot send an endless chain.
    async fn advance_to_checkpoint(&mut self, signed: &SignedCheckpoint) -> Result<()> {
        let (epoch, mut reader) = (signed.checkpoint.epoch, PageReader::new(self.provider));
        while self.state.get_latest().epoch < epoch {
            let page = reader.fetch_page(self.state.get_latest().epoch.next(), epoch).await?;
            let (state, handoffs) = (self.state.clone(), page.clone());
            let verify =
                move || state.verify_handoffs(&handoffs, get_unix_time_ms(), get_thread_count());
            self.state = run_blocking(verify).await?;
            self.handoffs.extend(page);
        }
        self.state = self.state.verify_checkpoint(signed, get_unix_time_ms())?;
        self.checkpoint = Some(signed.clone());
        Ok(())
    }
}

/// Verifies that the logs of two verified checkpoints do not diverge.
async fn check_log(
    provider: &NodeClient,
    known: &SignedCheckpoint,
    signed: &SignedCheckpoint,
) -> Result<()> {
    let sizes = get_consistency_sizes(&known.checkpoint, &signed.checkpoint);
    let Some((old_size, new_size)) = sizes else { return Ok(()) };
    let proof = match provider.get_consistency_proof(old_size, new_size).await {
        Err(error) if error.get_code() == Some(ErrorCode::Pruned) => {
            return Err(LightClientError::PrunedLog { log_size: old_size });
        }
        result => replace_not_found(provider, "consistency proof", result)?.proof,
    };
    verify_consistency(&known.checkpoint, &signed.checkpoint, &proof).map_err(|error| {
        Evidence::from_logs(known, signed, proof).map_or(error.into(), LightClientError::Conflict)
    })
}

/// Both updates start at one state, so the first handoffs that differ have the same signer.
fn find_conflict(first: &Update, second: &Update) -> Option<Evidence> {
    let mut pairs = first.handoffs.iter().zip(&second.handoffs);
    let evidence = pairs.find_map(|(first, second)| Evidence::from_handoffs(first, second));
    evidence.or_else(|| {
        Evidence::from_checkpoints(first.checkpoint.as_ref()?, second.checkpoint.as_ref()?)
    })
}

impl LightClient {
    pub fn new(state: TrustedState, providers: Vec<NodeClient>) -> Self {
        Self {
            history: state.history.clone(),
            is_history_complete: false,
            state,
            conflict: None,
            providers,
            proven_checkpoints: BTreeMap::new(),
            pending_prefixes: ProvenPrefixes::default(),
        }
    }

    /// Replaces the providers of later calls.
    pub fn set_providers(&mut self, providers: Vec<NodeClient>) {
        if self.proven_checkpoints.len() > MAX_PROVEN_CHECKPOINT_COUNT {
            self.proven_checkpoints
                .retain(|hash, _| providers.iter().any(|provider| hash_url(provider) == *hash));
        }
        self.providers = providers;
    }

    /// Restores a saved [`LightClient::get_history`]. Handoffs that do not lead to the state are ignored.
    #[must_use]
    pub fn with_history(self, mut history: HandoffHistory) -> Self {
        history.retain_trusted(&self.state, get_unix_time_ms());
        if history.is_empty() { self } else { Self { history, is_history_complete: false, ..self } }
    }

    /// Returns the handoffs that prove a fork before the state's epoch. The state includes them, so
    /// only a caller that stores the two separately needs this.
    pub fn get_history(&self) -> &HandoffHistory {
        &self.history
    }

    /// Restores a saved [`LightClient::get_proven_prefixes`]. One of another trusted log counts only
    /// if a provider proves in the next update that the state's log extends that log.
    #[must_use]
    pub fn with_proven_prefixes(mut self, prefixes: ProvenPrefixes) -> Self {
        if prefixes.trusted_log == self.state.checkpoint.as_ref().map(TreeHead::from) {
            self.proven_checkpoints = prefixes.checkpoints;
        } else {
            self.pending_prefixes = prefixes;
        }
        self
    }

    /// Returns the results of the consistency proofs, which providers may have pruned before a restart.
    pub fn get_proven_prefixes(&self) -> ProvenPrefixes {
        ProvenPrefixes {
            trusted_log: self.state.checkpoint.as_ref().map(TreeHead::from),
            checkpoints: self.proven_checkpoints.clone(),
        }
    }

    /// Returns the state to save. It changes only when a call succeeds.
    pub fn get_state(&self) -> &TrustedState {
        &self.state
    }

    /// Asks every provider for its newest checkpoint, and advances to the highest one.
    ///
    /// Returns the handoffs verified on the way. Call it periodically to follow the chain.
    pub async fn update_state(&mut self) -> Result<Vec<SignedHandoff>> {
        let fetch_proof =
            |provider: NodeClient| async move { Ok(fetch_checkpoint(&provider).await?.decode()?) };
        Ok(self.adopt_highest(fetch_proof).await?.0)
    }

    /// Returns a verified receipt of the entry at `position`, after comparing all providers'.
    pub async fn fetch_receipt(&mut self, position: Position) -> Result<Receipt> {
        let fetch_proof = |provider: NodeClient| async move {
            let receipt = provider.get_receipt(position).await?.decode()?;
            let (expected, actual) = (position, receipt.entry.position);
            if actual != expected {
                return Err(LightClientError::WrongPosition { expected, actual });
            }
            Ok(receipt)
        };
        Ok(self.adopt_highest(fetch_proof).await?.1)
    }

    /// Returns the verified balance of `account` at the highest checkpoint that a provider proves.
    ///
    /// That checkpoint includes the entry at `min_position`. Without it, providers that all lie may
    /// present an old balance. An error `not_found` is a provider's word, since it has no proof.
    pub async fn fetch_balance(
        &mut self,
        account: &AccountId,
        min_position: Option<Position>,
    ) -> Result<BalanceProof> {
        let fetch_proof = |provider: NodeClient| async move {
            let proof = provider.get_balance_proof(account, min_position).await?.decode()?;
            let (expected, actual) = (*account, proof.account);
            if actual != expected {
                return Err(LightClientError::WrongAccount { expected, actual });
            }
            let log_size = proof.checkpoint.checkpoint.log_size;
            if let Some(min_position) = min_position.filter(|position| position.0 >= log_size) {
                return Err(LightClientError::OldCheckpoint { min_position, log_size });
            }
            Ok(proof)
        };
        Ok(self.adopt_highest(fetch_proof).await?.1)
    }

    fn get_trusted_size(&self) -> u64 {
        self.state.checkpoint.as_ref().map_or(0, get_log_size)
    }

    fn check_conflict(&self) -> Result<()> {
        self.conflict.clone().map_or(Ok(()), |evidence| Err(LightClientError::Conflict(evidence)))
    }

    /// Advances to the highest valid proof, and returns it with the handoffs that lead to it.
    async fn adopt_highest<T: Proof, F: Future<Output = Result<T>>>(
        &mut self,
        fetch_proof: impl Fn(NodeClient) -> F,
    ) -> Result<(Vec<SignedHandoff>, T)> {
        self.check_conflict()?;
        self.history.retain_trusted(&self.state, get_unix_time_ms());
        let unlinked_providers: Vec<_> =
            self.providers.iter().map(|provider| provider.with_alternatives(&[])).collect();
        let mut results = self.fetch_updates(&unlinked_providers, &fetch_proof).await;
        if !self.is_history_complete {
            self.complete_history(&mut results).await;
        }
        if self.verify_pending_prefixes(&results).await {
            self.proven_checkpoints = std::mem::take(&mut self.pending_prefixes).checkpoints;
        }
        let mut checkpoints: BTreeMap<_, _> = (results.iter())
            .filter_map(|(update, _)| {
                Some((hash_url(update.provider), TreeHead::from(update.checkpoint.as_ref()?)))
            })
            .collect();
        match self.select_update(results).await {
            Ok((Update { handoffs, state, unproven_log_sizes, .. }, proof)) => {
                self.pending_prefixes = ProvenPrefixes::default();
                let selected = proof.get_checkpoint();
                if state.checkpoint.as_ref() == Some(selected) {
                    checkpoints.retain(|_, head| {
                        head.log_size <= get_log_size(selected)
                            && !unproven_log_sizes.contains(&head.log_size)
                    });
                    self.proven_checkpoints.extend(checkpoints);
                }
                self.history.append_handoffs(&self.state, &handoffs);
                self.state = TrustedState { history: self.history.clone(), ..state };
                Ok((handoffs, proof))
            }
            Err(error) => {
                if let LightClientError::Conflict(evidence) = &error {
                    self.conflict = Some(evidence.clone());
                }
                Err(error)
            }
        }
    }

    /// Returns whether a provider proves that the trusted log extends that of `pending_prefixes`.
    async fn verify_pending_prefixes<T>(&self, results: &[(Update<'_>, Result<T>)]) -> bool {
        let trusted_log = self.state.checkpoint.as_ref().map(TreeHead::from);
        let logs = self.pending_prefixes.trusted_log.zip(trusted_log);
        let Some((old, new)) = logs.filter(|(old, new)| (1..new.log_size).contains(&old.log_size))
        else {
            return false;
        };
        let mut requests: FuturesUnordered<_> = (results.iter())
            .filter(|(update, _)| update.checkpoint.is_some())
            .map(|(update, _)| update.provider.get_consistency_proof(old.log_size, new.log_size))
            .collect();
        while let Some(result) = requests.next().await {
            let roots = result.ok().and_then(|response| {
                merkle::compute_consistency_roots(old.log_size, new.log_size, &response.proof)
            });
            if roots == Some([old.log_root, new.log_root]) {
                return true;
            }
        }
        false
    }

    /// Fetches the handoffs before a trusted hash or a state of an earlier release, and compares
    /// the providers whose proofs were refused with them. After a failure, the next call tries again.
    async fn complete_history<T>(&mut self, results: &mut [(Update<'_>, Result<T>)]) {
        let old_range = self.history.get_epoch_range();
        for (update, _) in results.iter().filter(|(update, _)| update.checkpoint.is_some()) {
            if let Some(history) = self.fetch_older_history(update.provider).await {
                (self.history, self.is_history_complete) = (history, true);
                break;
            }
        }
        if self.history.get_epoch_range() == old_range {
            return;
        }
        let comparisons = results.iter_mut().map(async |(update, result)| {
            let is_refused = match result {
                Err(LightClientError::Request(error)) => error.get_code().is_some(),
                Err(LightClientError::Verify(_)) => true,
                _ => false,
            };
            if is_refused && let Some(evidence) = self.fetch_handoff_conflict(update.provider).await
            {
                *result = Err(LightClientError::Conflict(evidence));
            }
        });
        join_all(comparisons).await;
    }

    async fn fetch_older_history(&self, provider: &NodeClient) -> Option<HandoffHistory> {
        let (state, mut history) = (self.state.clone(), self.history.clone());
        let Some((last, hash)) = history.find_missing_handoff(&state) else { return Some(history) };
        let min_timestamp_ms = get_unix_time_ms().saturating_sub(state.trusting_period_ms);
        let is_expired =
            |handoff: &SignedHandoff| handoff.statement.timestamp_ms <= min_timestamp_ms;
        let newest = fetch_page(provider, last, last).await.ok()?.pop()?;
        if is_expired(&newest) {
            return (newest.statement.compute_hash() == hash).then_some(history);
        }
        let first = Epoch(last.0.saturating_sub(MAX_PAGE_SIZE as u64) + 1);
        let mut page = fetch_page(provider, first, last).await.ok()?;
        let signer = match page.iter().rposition(is_expired) {
            None if first == Epoch(1) => {
                TrustedState::from_genesis(&provider.get_genesis().await.ok()?).ok()?.current
            }
            index => TrustedEpoch::from(&page.drain(..=index.unwrap_or(0)).next_back()?.statement),
        };
        let verify = move || {
            history.prepend_handoffs(&state, signer, &page, get_thread_count()).ok()?;
            Some(history)
        };
        run_blocking(verify).await
    }

    /// Waits for every provider, since a slow one may have a conflict or the only progress. Silent
    /// ones are abandoned only after another has proved that it follows a running chain.
    async fn fetch_updates<'a, T: Proof, F: Future<Output = Result<T>>>(
        &self,
        unlinked_providers: &'a [NodeClient],
        fetch_proof: &impl Fn(NodeClient) -> F,
    ) -> Vec<(Update<'a>, Result<T>)> {
        let started_at_ms = get_unix_time_ms();
        let mut requests = FuturesUnordered::new();
        for (index, provider) in unlinked_providers.iter().enumerate() {
            let request = self.fetch_update(provider, fetch_proof(provider.clone()));
            requests.push(async move { (index, request.await) });
        }
        let mut open_indexes: Vec<_> = (0..self.providers.len()).collect();
        let (mut results, mut repeated_results) = (Vec::new(), Vec::new());
        let (mut valid_providers, mut max_height) = (Vec::<&NodeClient>::new(), None);
        while !open_indexes.is_empty() {
            let mut silences = Vec::new();
            for index in &open_indexes {
                silences.push(self.providers[*index].wait_for_silence(SILENCE_TIMEOUT));
            }
            let wait_for_progress = async {
                join_all(silences).await;
                loop {
                    for provider in &valid_providers {
                        let request = fetch_proof((*provider).clone());
                        let (update, result) = self.fetch_update(provider, request).await;
                        let has_progressed = result.as_ref().is_ok_and(|proof| {
                            let checkpoint = &proof.get_checkpoint().checkpoint;
                            Some(checkpoint.height) > max_height
                                && checkpoint.timestamp_ms >= started_at_ms
                        });
                        repeated_results.push((update, result));
                        if has_progressed {
                            return;
                        }
                    }
                    tokio::time::sleep(PROGRESS_POLL_INTERVAL).await;
                }
            };
            let (index, (update, result)) = tokio::select! {
                biased;
                Some(response) = requests.next() => response,
                () = wait_for_progress => break,
            };
            open_indexes.retain(|other| *other != index);
            if let Ok(proof) = &result {
                valid_providers.push(update.provider);
                max_height = max_height.max(Some(proof.get_checkpoint().checkpoint.height));
            }
            results.push((index, (update, result)));
        }
        results.sort_by_key(|(index, _)| *index);
        results.into_iter().map(|(_, result)| result).chain(repeated_results).collect()
    }

    async fn fetch_update<'a, T: Proof>(
        &self,
        provider: &'a NodeClient,
        request: impl Future<Output = Result<T>>,
    ) -> (Update<'a>, Result<T>) {
        let state = clamp_trust_start(self.state.clone(), get_unix_time_ms());
        let mut update = Update {
            provider,
            handoffs: Vec::new(),
            checkpoint: None,
            state,
            is_not_found_discarded: false,
            unproven_log_sizes: Vec::new(),
        };
        let verification = async {
            let proof = match request.await {
                Ok(proof) => proof,
                Err(error) => return Err(self.diagnose_refusal(&mut update, error).await),
            };
            let signed = proof.get_checkpoint();
            if let Err(error) = update.advance_to_checkpoint(signed).await {
                return Err(self.diagnose_failure(provider, signed, error).await);
            }
            proof.verify_content(&update.state)?;
            // A provider that lags changes nothing, and cannot prove anything about a longer log.
            if let Some(known) = &self.state.checkpoint
                && (T::IS_RETURNED || update.state != self.state)
            {
                check_log(provider, known, signed).await?;
            }
            Ok(proof)
        };
        let result = verification.await;
        (update, result)
    }

    /// A provider may lack an entry or an account because it has another history. So its newest
    /// checkpoint is added to `update`, to be compared in place of the refused proof. If that
    /// checkpoint is unavailable or invalid, the cause replaces a `not_found`.
    async fn diagnose_refusal(
        &self,
        update: &mut Update<'_>,
        error: LightClientError,
    ) -> LightClientError {
        let LightClientError::Request(ClientError::Api(refusal)) = &error else { return error };
        let provider = update.provider;
        let verification = async {
            let signed = fetch_checkpoint(provider).await?.decode()?;
            if let Err(cause) = update.advance_to_checkpoint(&signed).await {
                return Err(self.diagnose_failure(provider, &signed, cause).await);
            }
            Ok(())
        };
        if let Err(cause) = verification.await {
            update.is_not_found_discarded = refusal.code == ErrorCode::NotFound;
            if update.is_not_found_discarded || matches!(cause, LightClientError::Conflict(_)) {
                return cause;
            }
        }
        error
    }

    /// Distinguishes a fork and a lagging provider from an invalid proof, after `signed` was refused.
    async fn diagnose_failure(
        &self,
        provider: &NodeClient,
        signed: &SignedCheckpoint,
        error: LightClientError,
    ) -> LightClientError {
        let LightClientError::Verify(cause) = error else { return error };
        let known = self.state.checkpoint.as_ref();
        let evidence = match cause {
            VerifyError::TrustExpired { .. } => None,
            // The verifier returns this error only for a valid signature.
            VerifyError::ConflictingCheckpoint { .. } => {
                known.and_then(|known| Evidence::from_checkpoints(known, signed))
            }
            _ => (self.fetch_handoff_conflict(provider).await)
                .or_else(|| self.history.find_checkpoint_conflict(known?, signed)),
        };
        // A lagging provider's checkpoint precedes the trusted one. A restored chain's does not.
        let is_restored = known.is_some_and(|known| {
            known.checkpoint.epoch > signed.checkpoint.epoch
                && known.checkpoint.timestamp_ms < signed.checkpoint.timestamp_ms
        });
        match (evidence, cause) {
            (Some(evidence), _) => LightClientError::Conflict(evidence),
            (None, VerifyError::RetiredKey { epoch, current_epoch }) if !is_restored => {
                create_stale_error(
                    provider,
                    format!("has a checkpoint of epoch {epoch}, expected at least {current_epoch}"),
                )
            }
            (None, cause) => cause.into(),
        }
    }

    async fn fetch_handoff_conflict(&self, provider: &NodeClient) -> Option<Evidence> {
        let epochs = self.history.get_epoch_range()?;
        let page = fetch_page(provider, *epochs.start(), *epochs.end()).await.ok()?;
        self.history.find_handoff_conflict(&page)
    }

    /// Returns a conflict if there is one, else the highest valid update, else a provider's error.
    async fn select_update<'a, T: Proof>(
        &self,
        mut results: Vec<(Update<'a>, Result<T>)>,
    ) -> Result<(Update<'a>, T)> {
        for (index, (update, result)) in results.iter().enumerate() {
            let evidence = match result {
                Err(LightClientError::Conflict(evidence)) => Some(evidence.clone()),
                _ => results[..index].iter().find_map(|(other, _)| find_conflict(other, update)),
            };
            if let Some(evidence) = evidence {
                return Err(LightClientError::Conflict(evidence));
            }
        }
        if results
            .iter()
            .any(|(update, result)| !update.is_not_found_discarded && is_not_found(result))
        {
            results.retain(|(update, _)| !update.is_not_found_discarded);
        }
        results.sort_by_key(|(update, _)| {
            Reverse(update.checkpoint.as_ref().map(|signed| signed.checkpoint.height))
        });
        // No two checkpoints conflict, so they are sorted by log size, and equal sizes have equal roots.
        let mut checkpoints: Vec<_> =
            results.iter().filter_map(|(update, _)| update.checkpoint.clone()).collect();
        checkpoints.dedup_by_key(|signed| signed.checkpoint.log_size);
        let (mut errors, mut is_proof_missing) = (Vec::new(), false);
        for (update, result) in results {
            // A lagging provider has proved nothing about the trusted log, so it is no fallback.
            let is_lagging = !T::IS_RETURNED
                && update.checkpoint.as_ref().map(get_log_size)
                    < self.state.checkpoint.as_ref().map(get_log_size);
            let comparison = self.check_shorter_logs(&update, &checkpoints).await;
            is_proof_missing |= comparison.is_err();
            match (comparison, result) {
                (Err(conflict @ LightClientError::Conflict(_)), _) => return Err(conflict),
                (_, Err(error)) | (Err(error), _) => errors.push(error),
                (Ok(_), Ok(_)) if is_proof_missing && is_lagging => {}
                (Ok(unproven_log_sizes), Ok(proof)) => {
                    return Ok((Update { unproven_log_sizes, ..update }, proof));
                }
            }
        }
        Err(select_error(errors).unwrap_or(LightClientError::NoProviders))
    }

    /// Verifies that the log of `update` extends the shorter logs among the verified `checkpoints`.
    ///
    /// A fork's provider can claim to have pruned any proof. That is tolerated only without a trusted
    /// log, where a lagging provider's checkpoint may be of any epoch. `fetch_update` has compared the
    /// log of the trusted size, which extends those of `proven_checkpoints`. Returns the sizes whose
    /// pruned proofs were tolerated.
    async fn check_shorter_logs(
        &self,
        update: &Update<'_>,
        checkpoints: &[SignedCheckpoint],
    ) -> Result<Vec<u64>> {
        let Some(longer) = &update.checkpoint else { return Ok(Vec::new()) };
        let trusted_size = self.get_trusted_size();
        let mut checks = Vec::new();
        for shorter in checkpoints {
            if get_log_size(shorter) >= get_log_size(longer) {
                continue;
            }
            let is_proven =
                self.proven_checkpoints.values().any(|proven| *proven == shorter.into());
            checks.push(async move {
                check_log(update.provider, shorter, longer).await.err().filter(
                    |error| match error {
                        LightClientError::Conflict(_) => true,
                        _ => !is_proven && get_log_size(shorter) != trusted_size,
                    },
                )
            });
        }
        let (mut errors, mut unproven_log_sizes) = (Vec::new(), Vec::new());
        for error in join_all(checks).await.into_iter().flatten() {
            match error {
                LightClientError::PrunedLog { log_size } if trusted_size == 0 => {
                    unproven_log_sizes.push(log_size);
                }
                error => errors.push(error),
            }
        }
        select_error(errors).map_or(Ok(unproven_log_sizes), Err)
    }

    /// Starts a new trusting period: see [`TrustedState::restore_trust`]. It changes nothing if the
    /// history shows that the state has already advanced beyond that statement.
    pub async fn restore_trust(&mut self, trusted_hash: Hash) -> Result<()> {
        self.check_conflict()?;
        self.history.retain_trusted(&self.state, get_unix_time_ms());
        if self.history.has_predecessor(trusted_hash) {
            return Ok(());
        }
        let (mut providers, mut errors) = (VecDeque::from(self.providers.clone()), Vec::new());
        while let Some(provider) = providers.pop_front() {
            match self.find_trusted_statement(&provider, trusted_hash).await {
                Ok(state) => {
                    (self.state, self.history) = (state, HandoffHistory::default());
                    self.is_history_complete = false;
                    return Ok(());
                }
                result if is_silent(&result) => {
                    providers.push_back(provider.with_alternatives(&[]))
                }
                Err(error) => errors.push(error),
            }
        }
        // An unavailable provider may have the statement that a lagging one lacks.
        let is_retryable = |error: &LightClientError| matches!(error, LightClientError::Request(error) if error.is_retryable());
        Err(errors.into_iter().max_by_key(is_retryable).unwrap_or(LightClientError::NoProviders))
    }

    async fn find_trusted_statement(
        &self,
        provider: &NodeClient,
        hash: Hash,
    ) -> Result<TrustedState> {
        let mut last_epoch = fetch_checkpoint(provider).await?.epoch;
        let (mut state, mut page) = (self.state.clone(), Vec::new());
        let mut reader = PageReader::new(provider);
        loop {
            let error = match state.restore_trust(&page, hash, get_unix_time_ms()) {
                Ok(restored) => return Ok(restored),
                Err(error) => error,
            };
            let verify = move || state.verify_handoff_signatures(&page, get_thread_count());
            state = run_blocking(verify).await?;
            let next_epoch = state.get_latest().epoch.next();
            // The checkpoint may be outdated, whereas an empty page follows a read barrier.
            if next_epoch > last_epoch {
                let result = reader.get_handoffs(next_epoch, 1, Duration::ZERO).await;
                if replace_not_found(provider, "handoffs", result)?.handoffs.is_empty() {
                    return Err(error.into());
                }
                last_epoch = next_epoch;
            }
            page = reader.fetch_page(next_epoch, last_epoch).await?;
        }
    }
}

fn is_silent<T>(result: &Result<T>) -> bool {
    matches!(result, Err(LightClientError::Request(ClientError::Silent { .. })))
}

fn is_not_found<T>(result: &Result<T>) -> bool {
    let Err(LightClientError::Request(error)) = result else { return false };
    error.get_code() == Some(ErrorCode::NotFound)
}

fn get_log_size(signed: &SignedCheckpoint) -> u64 {
    signed.checkpoint.log_size
}

/// Returns the most informative error. An unavailable provider may have what another has pruned.
fn select_error(errors: impl IntoIterator<Item = LightClientError>) -> Option<LightClientError> {
    errors.into_iter().max_by_key(|error| match error {
        LightClientError::Conflict(_) => 7,
        LightClientError::Verify(VerifyError::TrustExpired { .. }) => 6,
        LightClientError::Verify(_) => 5,
        LightClientError::Request(error) if error.get_code() == Some(ErrorCode::NotFound) => 4,
        // This provider works, and may have the answer after its next checkpoint.
        LightClientError::Request(error)
            if error.get_code() == Some(ErrorCode::HistoryUnavailable) =>
        {
            3
        }
        LightClientError::Request(error) if error.is_retryable() => 2,
        LightClientError::PrunedLog { .. } => 1,
        _ => 0,
    })
}
