//! A light client: it fetches proofs from providers that it does not trust, and compares them.
//!
//! One provider that responds correctly is enough for progress. A provider that fails or sends an
//! invalid proof is skipped. Two valid proofs that conflict stop the client, with evidence,
//! unless one is of a history that a recovery has discarded.
//! The client relies on a checkpoint only after a proof that it shares one log with the trusted one.
//! Only proofs whose signatures this client has verified are returned or compared.

mod collection;
mod cursors;
mod entries;
mod error;
mod generations;
mod history;
mod omissions;
mod pages;
mod prefixes;
mod selection;
mod state;
mod update;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use handoff_types::{AccountId, BalanceProof, Hash, Position, Receipt, SignedHandoff};
use handoff_verifier::{Evidence, HandoffHistory, Replacement, TrustedState};
use serde::Serialize;

use self::collection::count_urls;
pub use self::cursors::find_cursor_error;
pub use self::entries::{Deposit, VerifiedPage};
pub use self::error::LightClientError;
use self::error::Result;
use self::generations::copy_updates;
use self::omissions::list_witnesses;
pub use self::pages::PageReader;
use self::pages::fetch_checkpoint;
pub use self::prefixes::ProvenPrefixes;
use self::prefixes::{TreeHead, hash_url};
use self::selection::Selection;
pub use self::state::VerifiedValue;
use self::update::{Proof, UpdateResult};
use crate::{NodeClient, get_unix_time_ms};

/// Above this number of proven checkpoints, `set_providers` drops those of unlisted providers.
const MAX_PROVEN_CHECKPOINT_COUNT: usize = 256;

/// A provider whose history the last call did not compare with its result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct UncomparedProvider {
    pub url: String,
    pub cause: String,
}

pub struct LightClient {
    state: TrustedState,
    /// Each successful call copies it into `state`.
    history: HandoffHistory,
    /// Whether `history` is known to cover the trusting period, as far as its limit allows.
    is_history_complete: bool,
    /// Whether the providers were asked for a preimage that the saved history may lack.
    has_requested_preimage: bool,
    /// Once it is set, every call fails with it.
    conflict: Option<(Evidence, Option<Replacement>)>,
    providers: Vec<NodeClient>,
    min_provider_count: NonZeroUsize,
    uncompared_providers: Vec<UncomparedProvider>,
    /// The `uncompared_providers` after this many have failed only to confirm the last page.
    uncompared_checkpoint_count: usize,
    /// The result of [`list_witnesses`] in the last comparison.
    witness_log_sizes: BTreeMap<String, u64>,
    /// By [`hash_url`], the last checkpoint whose log was proved to be a prefix of the trusted log.
    proven_checkpoints: BTreeMap<Hash, TreeHead>,
    /// Saved prefixes of another log. They count once the trusted log is proved to extend that log.
    pending_prefixes: ProvenPrefixes,
    /// Whether the last comparison of the providers has succeeded.
    is_compared: bool,
    /// The provider of the last valid page, which is asked first for the next.
    page_provider_url: String,
}

pub(crate) fn get_thread_count() -> NonZeroUsize {
    std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN)
}

pub(crate) async fn run_blocking<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(job).await.expect("verification does not panic")
}

impl LightClient {
    pub fn new(state: TrustedState, providers: Vec<NodeClient>) -> Self {
        Self {
            history: state.history.clone(),
            is_history_complete: false,
            has_requested_preimage: false,
            state,
            conflict: None,
            providers,
            min_provider_count: NonZeroUsize::MIN,
            uncompared_providers: Vec::new(),
            uncompared_checkpoint_count: 0,
            witness_log_sizes: BTreeMap::new(),
            proven_checkpoints: BTreeMap::new(),
            pending_prefixes: ProvenPrefixes::default(),
            is_compared: false,
            page_provider_url: String::new(),
        }
    }

    /// Replaces the providers of later calls.
    pub fn set_providers(&mut self, providers: Vec<NodeClient>) {
        if self.proven_checkpoints.len() > MAX_PROVEN_CHECKPOINT_COUNT {
            self.proven_checkpoints
                .retain(|hash, _| providers.iter().any(|provider| hash_url(provider) == *hash));
        }
        (self.providers, self.is_compared) = (providers, false);
    }

    /// Makes a call fail unless it has compared at least `count` providers. The default is 1.
    #[must_use]
    pub fn with_min_providers(self, count: NonZeroUsize) -> Self {
        Self { min_provider_count: count, is_compared: false, ..self }
    }

    /// Returns the providers that the last call did not compare: those that failed, were silent or are
    /// in a lower generation. It is empty if that call failed for another cause than their number.
    pub fn get_uncompared_providers(&self) -> &[UncomparedProvider] {
        &self.uncompared_providers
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
    /// That checkpoint includes the entry at `min_position`, and every entry of the trusted log and of
    /// the providers' first responses. Without `min_position`, providers that all lie may
    /// present an old balance. An error `not_found` is a provider's word, since it has no proof.
    pub async fn fetch_balance(
        &mut self,
        account: &AccountId,
        min_position: Option<Position>,
    ) -> Result<BalanceProof> {
        let fetch_proof = |provider: NodeClient, min_position| async move {
            let proof = provider.get_balance_proof(account, min_position).await?.decode()?;
            let (expected, actual) = (*account, proof.account);
            if actual != expected {
                return Err(LightClientError::WrongAccount { expected, actual });
            }
            Ok(proof)
        };
        self.adopt_state_proof(min_position, fetch_proof).await
    }

    fn check_conflict(&self) -> Result<()> {
        match self.conflict.clone() {
            None => Ok(()),
            Some((evidence, None)) => Err(LightClientError::Conflict(evidence)),
            Some((evidence, Some(replacement))) => {
                Err(LightClientError::HistoryReplaced { replacement, evidence })
            }
        }
    }

    /// Advances to the highest valid proof, and returns it with the handoffs that lead to it.
    async fn adopt_highest<T: Proof, F: Future<Output = Result<T>>>(
        &mut self,
        fetch_proof: impl Fn(NodeClient) -> F,
    ) -> Result<(Vec<SignedHandoff>, T)> {
        self.adopt_highest_if(fetch_proof, |_| Ok(())).await
    }

    /// Like [`LightClient::adopt_highest`], but changes no state if `check_selection` fails.
    async fn adopt_highest_if<T: Proof, F: Future<Output = Result<T>>>(
        &mut self,
        fetch_proof: impl Fn(NodeClient) -> F,
        check_selection: impl FnOnce(&Selection<T>) -> Result<()>,
    ) -> Result<(Vec<SignedHandoff>, T)> {
        self.check_conflict()?;
        self.uncompared_providers.clear();
        self.is_compared = false;
        self.history.retain_trusted(&self.state, get_unix_time_ms());
        let unlinked_providers: Vec<_> =
            self.providers.iter().map(|provider| provider.with_alternatives(&[])).collect();
        let results = self.fetch_updates(&unlinked_providers, &fetch_proof).await;
        let selection = self.compare_updates(results).await;
        let selection = selection.inspect_err(|error| {
            self.conflict =
                error.get_evidence().map(|evidence| (evidence.clone(), error.get_replacement()));
        })?;
        check_selection(&selection)?;
        let Selection { update, proof, compared, .. } = selection;
        self.uncompared_checkpoint_count = self.uncompared_providers.len();
        self.pending_prefixes = ProvenPrefixes::default();
        let selected = proof.get_checkpoint();
        if update.state.checkpoint.as_ref() == Some(selected) {
            let heads = compared
                .iter()
                .map(|(provider, signed)| (hash_url(provider), TreeHead::from(signed)));
            let prefixes = heads.filter(|(_, head)| head.log_size <= selected.checkpoint.log_size);
            self.proven_checkpoints.extend(prefixes);
        }
        self.history = self.extend_history(&update);
        self.state = TrustedState { history: self.history.clone(), ..update.state };
        self.is_compared = true;
        Ok((update.handoffs, proof))
    }

    /// Returns the update to adopt, if the history is complete and enough providers were compared.
    async fn compare_updates<'a, T: Proof>(
        &mut self,
        mut results: Vec<UpdateResult<'a, T>>,
    ) -> Result<Selection<'a, T>> {
        let completion = self.complete_history(&mut results).await;
        self.share_preimages(&mut results).await;
        self.order_generations(&mut results)?;
        self.witness_log_sizes = list_witnesses(&results);
        self.adopt_pending_prefixes(&results).await;
        let mut causes: BTreeMap<_, _> = (results.iter())
            .map(|(update, result)| {
                let cause = result.as_ref().err().map(ToString::to_string);
                (
                    update.provider.get_url(),
                    cause.unwrap_or("its log has no consistency proof".into()),
                )
            })
            .collect();
        let (suspects, updates) = (self.list_fork_suspects(&results), copy_updates(&results));
        let selection = match self.select_update(results).await {
            Ok(selection) => selection,
            Err(error)
                if error.get_evidence().is_none() && self.has_other_history(&suspects).await =>
            {
                return Err(completion.err().unwrap_or(error));
            }
            Err(error) => return Err(self.defer_during_recovery(error, updates).await),
        };
        completion?;
        let compared = selection.compared.iter().map(|(provider, _)| *provider);
        self.uncompared_providers = (self.providers.iter().map(NodeClient::get_url))
            .filter(|url| compared.clone().all(|provider| provider.get_url() != *url))
            .map(|url| UncomparedProvider {
                url: url.into(),
                cause: causes.remove(url).unwrap_or("it is silent".into()),
            })
            .collect();
        let (expected, actual) = (self.min_provider_count.get(), count_urls(compared));
        if actual < expected {
            return Err(LightClientError::TooFewProviders { expected, actual });
        }
        Ok(selection)
    }
}
