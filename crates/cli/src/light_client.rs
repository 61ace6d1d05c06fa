//! `handoff light-client`, which follows a chain and saves its trusted state.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::join_all;
use handoff_client::api::GenerationList;
use handoff_client::verifier::{TrustedState, VerifyError};
use handoff_client::{LightClient, LightClientError, NodeClient, UncomparedProvider};
use handoff_node::files::{self, FileError};
use handoff_types::Hash;
use serde_json::json;

use crate::exit::Exit;
use crate::nodes::Nodes;
use crate::output::{Output, print_progress};
use crate::proofs::trust_genesis;
use crate::state_file::StateFile;

/// At this interval, an update of `light-client` gives silent providers the full request timeout.
const FULL_COMPARISON_INTERVAL: Duration = Duration::from_secs(60);
/// After other processes have superseded this many updates in a row, the next one holds the lock.
const MAX_UNLOCKED_ATTEMPTS: usize = 3;
/// A provider delays a verified update by at most this long with its claim of a generation.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(2);

/// The nodes that a light client compares.
#[derive(clap::Args)]
pub struct Providers {
    /// Fail unless at least this many of the nodes were compared with the result
    #[arg(long, value_name = "COUNT", default_value = "1")]
    min_providers: NonZeroUsize,
    #[command(flatten)]
    pub nodes: Nodes,
}

impl Providers {
    pub fn create_light_client(&self, state: TrustedState) -> Result<LightClient> {
        let (providers, expected) = (self.nodes.create_linked_clients()?, self.min_providers);
        if providers.len() < expected.get() {
            let actual = providers.len();
            let message = format!("--min-providers is {expected}, but --node lists only {actual}");
            return Err(Exit::InvalidInput.create_error(message));
        }
        Ok(LightClient::new(state, providers).with_min_providers(expected))
    }
}

/// Names the providers that the last call of `client` did not compare on standard error.
pub fn report_uncompared(client: &LightClient) {
    for UncomparedProvider { url, cause } in client.get_uncompared_providers() {
        print_progress(format_args!("{url} was not compared: {cause}"));
    }
}

/// Returns the generation that the compared `providers` claim for the checkpoint of `client`, or 0 if
/// that has reached its first trusted epoch. The lowest claim counts, so one honest response refutes a
/// false one. Returns `None` if no provider responds.
async fn fetch_claimed_generation(client: &LightClient, providers: &[NodeClient]) -> Option<u64> {
    let epoch = client.get_state().checkpoint.as_ref()?.checkpoint.epoch;
    let uncompared = client.get_uncompared_providers();
    let compared = providers
        .iter()
        .filter(|provider| uncompared.iter().all(|other| other.url != provider.get_url()));
    let claims = join_all(compared.map(async |provider| {
        let request = provider.get_json::<GenerationList>("/v1/generations");
        let list = tokio::time::timeout(CLAIM_TIMEOUT, request).await.ok()?.ok()?;
        let unproved =
            list.generations.last().filter(|generation| epoch < generation.first_trusted_epoch);
        Some(unproved.map_or(0, |generation| generation.number))
    }));
    claims.await.into_iter().flatten().min()
}

#[derive(clap::Args)]
pub struct Follow {
    /// The trusted state, which is replaced after each update
    #[arg(long, value_name = "FILE")]
    state: PathBuf,
    /// Start from this genesis file if the state file does not exist
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// Renew an expired trusting period at the statement with this hash
    #[arg(long, value_name = "HASH", value_parser = crate::queries::parse_statement_hash)]
    trusted_hash: Option<Hash>,
    /// Exit after one update
    #[arg(long)]
    once: bool,
    /// The time between updates
    #[arg(long, value_name = "SECONDS", default_value = "5")]
    interval_seconds: std::num::NonZeroU64,
    #[command(flatten)]
    providers: Providers,
}

impl Follow {
    fn load_state(&self) -> Result<TrustedState> {
        let genesis = self.genesis.as_deref().map(trust_genesis).transpose()?;
        if !self.state.try_exists()? {
            let cause = "does not exist; pass --genesis to create it";
            return genesis.ok_or_else(|| FileError::new(&self.state, cause).into());
        }
        let state: TrustedState = files::read_json(&self.state)?;
        if genesis.is_some_and(|genesis| genesis.chain_id != state.chain_id) {
            return Err(
                FileError::new(&self.state, "belongs to another chain than --genesis").into()
            );
        }
        Ok(state)
    }

    fn load_client(&self, file: &StateFile) -> Result<LightClient> {
        let client = self.providers.create_light_client(self.load_state()?)?;
        Ok(client.with_history(file.read_history()?).with_proven_prefixes(file.read_prefixes()))
    }

    fn has_state_changed(&self, saved_state: &TrustedState) -> Result<bool> {
        Ok(self.state.try_exists()? && *saved_state != files::read_json(&self.state)?)
    }

    fn print_state(client: &LightClient, output: &Output) -> Result<()> {
        let state = client.get_state();
        let checkpoint = state.checkpoint.as_ref().map(|signed| &signed.checkpoint);
        output.print_result(&json!({
            "epoch": state.current.epoch,
            "group_key": state.current.group_key,
            "statement_hash": state.current.statement_hash,
            "height": checkpoint.map(|checkpoint| checkpoint.height),
            "log_size": checkpoint.map(|checkpoint| checkpoint.log_size),
            "trust_expires_at_ms": state.get_expiry_ms(),
            "generation": client.get_history().get_generation_number(),
            "uncompared_providers": client.get_uncompared_providers(),
        }))
    }

    pub async fn run_command(self, output: &Output) -> Result<()> {
        let file = StateFile::new(&self.state)?;
        file.check_evidence()?;
        let mut client = self.load_client(&file)?;
        let mut saved_state = client.get_state().clone();
        if let Some(hash) = self.trusted_hash {
            client.restore_trust(hash).await?;
        }
        let (mut unsaved_hash, mut superseded_count) = (self.trusted_hash, 0);
        let mut next_full_comparison_at = Instant::now() + FULL_COMPARISON_INTERVAL;
        let (linked_providers, unlinked_providers) =
            (self.providers.nodes.create_linked_clients()?, self.providers.nodes.create_clients()?);
        loop {
            let needs_lock = superseded_count >= MAX_UNLOCKED_ATTEMPTS;
            let lock = needs_lock.then(|| file.acquire_lock()).transpose()?;
            // Another process may have recorded a conflict or advanced the state.
            file.check_evidence()?;
            if self.has_state_changed(&saved_state)? {
                client = self.load_client(&file)?;
                saved_state = client.get_state().clone();
                if let Some(hash) = unsaved_hash {
                    client.restore_trust(hash).await?;
                }
            }
            if Instant::now() < next_full_comparison_at {
                client.set_providers(linked_providers.clone());
            } else {
                client.set_providers(unlinked_providers.clone());
                next_full_comparison_at = Instant::now() + FULL_COMPARISON_INTERVAL;
            }
            let result = client.update_state().await;
            let claimed_generation = match result {
                Ok(_) => fetch_claimed_generation(&client, &unlinked_providers).await,
                Err(_) => None,
            };
            let lock = lock.map_or_else(|| file.acquire_lock(), Ok)?;
            match &result {
                Ok(_) if self.has_state_changed(&saved_state)? => {
                    superseded_count += 1;
                    continue;
                }
                Ok(_) => {
                    file.check_evidence()?;
                    // The history has its own file, so that earlier releases can read the state.
                    saved_state =
                        TrustedState { history: Default::default(), ..client.get_state().clone() };
                    unsaved_hash = None;
                    if let Some(generation) = claimed_generation {
                        file.write_claimed_generation(generation)?;
                    }
                    file.write_state(&saved_state, client.get_history())?;
                    file.write_prefixes(&client.get_proven_prefixes());
                }
                Err(LightClientError::MissingHistory { .. })
                    if !self.has_state_changed(&saved_state)? =>
                {
                    file.mark_unanchored()?;
                }
                Err(error) => file.record_conflict(error),
            }
            superseded_count = 0;
            drop(lock);
            if result.is_err() {
                report_uncompared(&client);
            }
            match result {
                Ok(_) => Self::print_state(&client, output)?,
                Err(error) if error.get_evidence().is_some() => return Err(error.into()),
                Err(error @ LightClientError::Verify(VerifyError::TrustExpired { .. })) => {
                    return Err(error.into());
                }
                Err(error) if self.once => return Err(error.into()),
                Err(error) => print_progress(format_args!("no update: {error}")),
            }
            if self.once {
                return Ok(());
            }
            tokio::time::sleep(Duration::from_secs(self.interval_seconds.get())).await;
        }
    }
}
