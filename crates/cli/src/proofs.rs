//! Commands that trust no node: they start from a genesis file or a saved trusted state.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use handoff_client::api::{ErrorCode, Handoff, MAX_PAGE_SIZE, ReceiptInfo};
use handoff_client::verifier::{Evidence, HandoffHistory, TrustedState, VerifyError};
use handoff_client::{
    AuditError, AuditedEpoch, ClientError, LightClient, LightClientError, NodeClient, PageReader,
    audit_chain, audit_to_epoch, get_unix_time_ms,
};
use handoff_node::files::{self, FileError, WriteMode};
use handoff_types::{Epoch, Hash, Position};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::accounts::{CHECKPOINT_TIMEOUT, RETRY_INTERVAL};
use crate::exit::Exit;
use crate::nodes::Nodes;
use crate::output::{Output, print_progress};
use crate::state_file::StateFile;

/// At this interval, an update of `light-client` gives silent providers the full request timeout.
const FULL_COMPARISON_INTERVAL: Duration = Duration::from_secs(60);
/// After other processes have superseded this many updates in a row, the next one holds the lock.
const MAX_UNLOCKED_ATTEMPTS: usize = 3;

/// The answer of `GET /v1/receipts/{position}`, optionally with handoffs.
#[derive(Serialize)]
struct ReceiptFile {
    #[serde(flatten)]
    receipt: ReceiptInfo,
    handoffs: Vec<Handoff>,
}

impl ReceiptFile {
    /// Parses the two parts separately, because an error inside a flattened field has no location.
    fn read(path: &Path) -> Result<Self, FileError> {
        #[derive(Deserialize)]
        struct Handoffs {
            #[serde(default)]
            handoffs: Vec<Handoff>,
        }
        let receipt = files::read_json(path)?;
        Ok(Self { receipt, handoffs: files::read_json::<Handoffs>(path)?.handoffs })
    }
}

fn trust_genesis(path: &Path) -> Result<TrustedState> {
    Ok(TrustedState::from_genesis(&files::read_genesis(path)?)?)
}

#[derive(clap::Args)]
pub struct FetchReceipt {
    /// The entry's position in the log
    position: Position,
    /// The first epoch whose handoff is included: one after the epoch that the verifier trusts
    #[arg(long, value_name = "EPOCH", default_value = "1")]
    from_epoch: Epoch,
    /// The receipt file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    nodes: Nodes,
}

impl FetchReceipt {
    /// A node's wait for a checkpoint may be shorter than `checkpoint_interval_ms`.
    async fn fetch_receipt(&self, node: &NodeClient) -> Result<ReceiptInfo, ClientError> {
        let (started_at, mut was_covered) = (Instant::now(), false);
        loop {
            let result = node.get_receipt(self.position).await;
            let code = result.as_ref().err().and_then(ClientError::get_code);
            // The read barrier fails if the chain has stopped, and then no checkpoint follows.
            if code != Some(ErrorCode::HistoryUnavailable)
                || was_covered
                || started_at.elapsed() >= CHECKPOINT_TIMEOUT
                || node.get_current_epoch().await.is_err()
            {
                return result;
            }
            let checkpoint = node.get_checkpoint().await;
            was_covered = checkpoint.is_ok_and(|checkpoint| checkpoint.log_size > self.position.0);
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    async fn fetch_file(&self, node: &NodeClient) -> Result<ReceiptFile, ClientError> {
        let receipt = self.fetch_receipt(node).await?;
        let (actual, expected) = (receipt.entry.commit.position, self.position);
        if actual != expected {
            let cause = format!("the receipt has position {actual}, expected {expected}");
            return Err(ClientError::InvalidResponse {
                url: node.get_url().into(),
                status: 200,
                cause,
            });
        }
        let (mut handoffs, mut from) = (Vec::new(), self.from_epoch.max(Epoch(1)));
        let mut reader = PageReader::new(node);
        while let Some(remaining) = receipt.checkpoint.epoch.0.checked_sub(from.0) {
            let limit = remaining.min(MAX_PAGE_SIZE as u64 - 1) as usize + 1;
            let page = reader.get_handoffs(from, limit, Duration::from_secs(1)).await?.handoffs;
            if page.is_empty() {
                break;
            }
            from.0 += page.len() as u64;
            handoffs.extend(page);
        }
        Ok(ReceiptFile { receipt, handoffs })
    }

    pub async fn run_command(self, output: &Output) -> Result<()> {
        let fetch_file = async |node: &NodeClient| self.fetch_file(node).await;
        let file = self
            .nodes
            .select_chain()?
            .query_ready_node(fetch_file, |file| file.receipt.checkpoint.height)
            .await?;
        files::write_json(&self.output, &file, WriteMode::CreateNew)?;
        output.print_result(&json!({
            "position": self.position,
            "checkpoint_epoch": file.receipt.checkpoint.epoch,
            "handoff_count": file.handoffs.len(),
            "file": self.output,
        }))
    }
}

#[derive(clap::Args)]
pub struct TrustSource {
    /// Trust this genesis file
    #[arg(long, value_name = "FILE", required_unless_present = "state", conflicts_with = "state")]
    genesis: Option<PathBuf>,
    /// Trust this state file of `handoff light-client`. It is not changed, but a conflict is recorded beside it
    #[arg(long, value_name = "FILE")]
    state: Option<PathBuf>,
    /// Renew an expired trusting period at the statement with this hash
    #[arg(long, value_name = "HASH")]
    trusted_hash: Option<Hash>,
}

impl TrustSource {
    pub fn load_state(&self) -> Result<TrustedState> {
        match &self.state {
            Some(path) => {
                StateFile::new(path)?.check_evidence()?;
                Ok(files::read_json(path)?)
            }
            None => trust_genesis(&self.genesis.clone().unwrap_or_default()),
        }
    }

    fn load_history(&self) -> Result<HandoffHistory> {
        match &self.state {
            Some(path) => StateFile::new(path)?.read_history(),
            None => Ok(HandoffHistory::default()),
        }
    }

    /// Runs `request` with a light client of `nodes`, and records a conflict beside `--state`.
    pub async fn run_light_client<T>(
        &self,
        nodes: &Nodes,
        request: impl AsyncFnOnce(&mut LightClient) -> Result<T, LightClientError>,
    ) -> Result<T> {
        let file = self.state.as_deref().map(StateFile::new).transpose()?;
        let mut client = LightClient::new(self.load_state()?, nodes.create_linked_clients()?)
            .with_history(self.load_history()?)
            .with_proven_prefixes(file.as_ref().map(StateFile::read_prefixes).unwrap_or_default());
        if let Some(hash) = self.trusted_hash {
            client.restore_trust(hash).await?;
        }
        let result = request(&mut client).await;
        if let (Some(file), Err(error)) = (&file, &result) {
            file.record_conflict(error);
        }
        Ok(result?)
    }
}

#[derive(clap::Args)]
pub struct Verify {
    /// The output of `handoff receipt` or of `GET /v1/receipts/{position}`
    receipt: PathBuf,
    #[command(flatten)]
    trust: TrustSource,
}

impl Verify {
    pub fn run_command(self, output: &Output) -> Result<()> {
        let mut state = self.trust.load_state()?;
        let ReceiptFile { receipt, handoffs } = ReceiptFile::read(&self.receipt)?;
        let handoffs = handoffs.iter().map(Handoff::decode).collect::<Result<Vec<_>, _>>()?;
        let now_ms = get_unix_time_ms();
        if let Some(hash) = self.trust.trusted_hash {
            let has_ancestor = |mut history: HandoffHistory| {
                history.retain_trusted(&state, now_ms);
                history.has_predecessor(hash)
            };
            if !has_ancestor(self.trust.load_history()?) && !has_ancestor(state.history.clone()) {
                state = state.restore_trust(&handoffs, hash, now_ms)?;
            }
        }
        let thread_count = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        let (state, decoded) =
            (state.verify_handoffs(&handoffs, now_ms, thread_count)?, receipt.decode()?);
        let verification = state.verify_receipt(&decoded, now_ms);
        // The verifier returns this error only for a valid signature.
        if let Err(VerifyError::ConflictingCheckpoint { .. }) = verification
            && let (Some(path), Some(known)) = (&self.trust.state, &state.checkpoint)
            && let Some(evidence) = Evidence::from_checkpoints(known, &decoded.checkpoint)
        {
            StateFile::new(path)?.record_conflict(&LightClientError::Conflict(evidence));
        }
        let state = verification?;
        // The id is not in the leaf. `decode` derived it from the chain id that was just verified.
        let mut result = json!(receipt.entry);
        result["verified_with_epoch"] = json!(receipt.checkpoint.epoch);
        result["statement_hash"] = json!(state.current.statement_hash);
        output.print_result(&result)?;
        receipt.entry.commit.reason.map_or(Ok(()), |reason| {
            let message =
                format!("the receipt is valid, but its transaction was rejected: {reason}");
            Err(Exit::Rejected.create_error(message))
        })
    }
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
    #[arg(long, value_name = "HASH")]
    trusted_hash: Option<Hash>,
    /// Exit after one update
    #[arg(long)]
    once: bool,
    /// The time between updates
    #[arg(long, value_name = "SECONDS", default_value = "5")]
    interval_seconds: std::num::NonZeroU64,
    #[command(flatten)]
    nodes: Nodes,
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
        let client = LightClient::new(self.load_state()?, self.nodes.create_linked_clients()?);
        Ok(client.with_history(file.read_history()?).with_proven_prefixes(file.read_prefixes()))
    }

    fn has_state_changed(&self, saved_state: &TrustedState) -> Result<bool> {
        Ok(self.state.try_exists()? && *saved_state != files::read_json(&self.state)?)
    }

    fn print_state(state: &TrustedState, output: &Output) -> Result<()> {
        let checkpoint = state.checkpoint.as_ref().map(|signed| &signed.checkpoint);
        output.print_result(&json!({
            "epoch": state.current.epoch,
            "group_key": state.current.group_key,
            "statement_hash": state.current.statement_hash,
            "height": checkpoint.map(|checkpoint| checkpoint.height),
            "log_size": checkpoint.map(|checkpoint| checkpoint.log_size),
            "trust_expires_at_ms": state.get_expiry_ms(),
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
            (self.nodes.create_linked_clients()?, self.nodes.create_clients()?);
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
                    file.write_state(&saved_state, client.get_history())?;
                    file.write_prefixes(&client.get_proven_prefixes());
                }
                Err(error) => file.record_conflict(error),
            }
            superseded_count = 0;
            drop(lock);
            match result {
                Ok(_) => Self::print_state(&saved_state, output)?,
                Err(error @ LightClientError::Conflict(_)) => return Err(error.into()),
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

#[derive(clap::Args)]
pub struct Audit {
    /// The genesis file
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    #[command(flatten)]
    nodes: Nodes,
}

impl Audit {
    pub async fn run_command(mut self, output: &Output) -> Result<()> {
        let genesis = files::read_genesis(&self.genesis)?;
        self.nodes.set_default_chain(&genesis);
        let nodes = self.nodes.select_chain()?;
        let report_progress = |audited: &AuditedEpoch| {
            let (epoch, dealers, validators) =
                (audited.epoch, audited.dealer_count, audited.validator_count);
            print_progress(format_args!(
                "verified epoch {epoch}: {dealers} dealers, {validators} validators"
            ));
        };
        // Only a failed request moves the audit to the next node. A failed verification is its result.
        let extract_request_error = |result| match result {
            Err(AuditError::Request(error)) => Err(error),
            result => Ok(result),
        };
        let audit_node = async |node: &NodeClient| {
            extract_request_error(audit_chain(&genesis, node, report_progress).await)
        };
        let audit_stale_node = async |node: &NodeClient| {
            let epoch = node.get_checkpoint().await?.epoch;
            extract_request_error(audit_to_epoch(&genesis, node, epoch, report_progress).await)
        };
        let get_rank = |result: &Result<AuditedEpoch, AuditError>| {
            (result.is_err(), result.as_ref().ok().map(|audited| audited.epoch))
        };
        let result = match nodes.query_ready_node(audit_node, get_rank).await {
            Err(error) if error.is_retryable() => {
                print_progress(format_args!("later epochs may have started: {error}"));
                nodes.query_ready_node(audit_stale_node, get_rank).await
            }
            result => result,
        };
        output.print_result(&result??)
    }
}
