//! Commands that trust no node: they start from a genesis file or a saved trusted state.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use handoff_client::api::{Cursor, ErrorCode, Handoff, HandoffPage, MAX_PAGE_SIZE, ReceiptInfo};
use handoff_client::verifier::{Evidence, HandoffHistory, Replacement, TrustedState, VerifyError};
use handoff_client::{
    AuditError, AuditedEpoch, ClientError, LightClient, LightClientError, NodeClient, PageReader,
    UncomparedProvider, audit_chain, audit_to_epoch, find_cursor_error, get_unix_time_ms,
};
use handoff_node::files::{self, FileError, WriteMode};
use handoff_types::{Epoch, Hash, Position, SignedCheckpoint};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::checkpoint_wait::{CHECKPOINT_TIMEOUT, RETRY_INTERVAL};
use crate::exit::{Exit, describe_rejection, find_replacement};
use crate::light_client::{Providers, report_uncompared};
use crate::nodes::Nodes;
use crate::output::{Output, print_progress};
use crate::receipt_links::is_linkable;
use crate::state_file::StateFile;

/// The limit is about 150 MB, and 22 years of epochs of the default duration.
const MAX_HANDOFF_COUNT: u64 = 100_000;

/// The response of `GET /v1/receipts/{position}`, optionally with handoffs.
#[derive(Serialize)]
pub struct ReceiptFile {
    #[serde(flatten)]
    pub receipt: ReceiptInfo,
    handoffs: Vec<Handoff>,
}

impl ReceiptFile {
    /// Parses the two parts separately, because an error inside a flattened field has no location.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        #[derive(Deserialize)]
        struct Handoffs {
            #[serde(default)]
            handoffs: Vec<Handoff>,
        }
        let receipt = files::read_json(path)?;
        Ok(Self { receipt, handoffs: files::read_json::<Handoffs>(path)?.handoffs })
    }

    /// Adds the handoffs from `from_epoch` to the epoch of the receipt's checkpoint. No signature is
    /// verified, so only [`MAX_HANDOFF_COUNT`] ends a false chain.
    pub async fn fetch_handoffs(
        receipt: ReceiptInfo,
        from_epoch: Epoch,
        node: &NodeClient,
    ) -> Result<Self, ClientError> {
        let describe_invalid =
            |cause| ClientError::InvalidResponse { url: node.get_url().into(), status: 200, cause };
        let decoded = receipt.decode().map_err(|error| describe_invalid(error.to_string()))?;
        let (mut from, last) = (from_epoch.max(Epoch(1)), decoded.checkpoint.checkpoint.epoch);
        if last.0.saturating_sub(from.0) >= MAX_HANDOFF_COUNT {
            return Err(describe_invalid(format!(
                "the checkpoint has epoch {last}, but a receipt file has at most \
                 {MAX_HANDOFF_COUNT} handoffs: pass a --from-epoch above {from}"
            )));
        }
        let (mut handoffs, mut reader) = (Vec::new(), PageReader::new(node));
        while let Some(remaining) = last.0.checked_sub(from.0) {
            let limit = remaining.min(MAX_PAGE_SIZE as u64 - 1) as usize + 1;
            let mut page = reader.get_handoffs(from, limit, Duration::from_secs(1)).await?;
            page.handoffs.truncate(limit);
            let decoded = page.decode().map_err(|error| describe_invalid(error.to_string()))?;
            let epochs = decoded.iter().map(|handoff| handoff.statement.epoch.0);
            if decoded.is_empty() || !epochs.eq((from.0..).take(decoded.len())) {
                let cause = format!("expected consecutive handoffs from epoch {from}");
                return Err(describe_invalid(cause));
            }
            from.0 += decoded.len() as u64;
            handoffs.extend(page.handoffs);
        }
        Ok(Self { receipt, handoffs })
    }

    /// Creates the file at `path`, and prints its summary.
    pub fn write(&self, path: &Path, output: &Output) -> Result<()> {
        files::write_json(path, self, WriteMode::CreateNew)?;
        output.print_result(&json!({
            "position": self.receipt.entry.commit.position,
            "checkpoint_epoch": self.receipt.checkpoint.epoch,
            "handoff_count": self.handoffs.len(),
            "is_linkable": is_linkable(&self.receipt),
            "file": path,
        }))
    }
}

fn get_thread_count() -> NonZeroUsize {
    std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN)
}

pub fn trust_genesis(path: &Path) -> Result<TrustedState> {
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
        ReceiptFile::fetch_handoffs(receipt, self.from_epoch, node).await
    }

    pub async fn run_command(self, output: &Output) -> Result<()> {
        let fetch_file = async |node: &NodeClient| self.fetch_file(node).await;
        let file = self
            .nodes
            .select_chain()?
            .query_ready_node(fetch_file, |file| file.receipt.checkpoint.height)
            .await?;
        file.write(&self.output, output)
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
    #[arg(long, value_name = "HASH", value_parser = crate::queries::parse_statement_hash)]
    trusted_hash: Option<Hash>,
}

impl TrustSource {
    pub fn load_state(&self) -> Result<TrustedState> {
        if let Some(path) = &self.state {
            StateFile::new(path)?.check_evidence()?;
        }
        self.read_state()
    }

    fn read_state(&self) -> Result<TrustedState> {
        match &self.state {
            Some(path) => Ok(files::read_json(path)?),
            None => trust_genesis(&self.genesis.clone().unwrap_or_default()),
        }
    }

    /// Replaces `error` by one with `resume_from`, if it is a recovery that has also replaced entries
    /// below `cursor`. An earlier process may have recorded that recovery.
    pub fn add_resume_cursor(&self, error: anyhow::Error, cursor: Cursor) -> anyhow::Error {
        let Some(replacement) = find_replacement(&error) else { return error };
        match self.read_state().and_then(|state| self.load_history(&state)) {
            Ok(history) => {
                find_cursor_error(cursor, &history, replacement).map_or(error, Into::into)
            }
            Err(cause) => cause.context(error),
        }
    }

    /// Returns the handoffs that lead to `state`. An SDK saves them in the state itself.
    fn load_history(&self, state: &TrustedState) -> Result<HandoffHistory> {
        let saved = self.state.as_deref().map(|path| StateFile::new(path)?.read_history());
        let client = LightClient::new(state.clone(), Vec::new());
        let mut history =
            client.with_history(saved.transpose()?.unwrap_or_default()).get_history().clone();
        history.retain_trusted(state, get_unix_time_ms());
        Ok(history)
    }

    /// Runs `request` with a light client of `providers`, and records a conflict beside `--state`.
    pub async fn run_light_client<T>(
        &self,
        providers: &Providers,
        request: impl AsyncFnOnce(&mut LightClient) -> Result<T, LightClientError>,
    ) -> Result<(T, Vec<UncomparedProvider>)> {
        let file = self.state.as_deref().map(StateFile::new).transpose()?;
        let state = self.load_state()?;
        let history = self.load_history(&state)?;
        let mut client = (providers.create_light_client(state)?)
            .with_history(history)
            .with_proven_prefixes(file.as_ref().map(StateFile::read_prefixes).unwrap_or_default());
        if let Some(hash) = self.trusted_hash {
            client.restore_trust(hash).await?;
        }
        let result = request(&mut client).await;
        if let Err(error) = &result {
            file.inspect(|file| file.record_conflict(error));
            report_uncompared(&client);
        }
        Ok((result?, client.get_uncompared_providers().into()))
    }
}

#[derive(clap::Args)]
pub struct Verify {
    /// The output of `handoff receipt` or of `GET /v1/receipts/{position}`
    receipt: PathBuf,
    #[command(flatten)]
    trust: TrustSource,
}

/// Returns `history` followed by the handoffs of `page` that `state` has verified. The verifier skips
/// a repeated epoch, so only the first handoff of each counts.
fn extend_history(
    state: &TrustedState,
    history: &HandoffHistory,
    page: &HandoffPage,
) -> HandoffHistory {
    let (mut later, mut epoch) = (page.decode().unwrap_or_default(), state.get_latest().epoch);
    later.retain(|handoff| {
        let is_new = handoff.statement.epoch > epoch;
        epoch = epoch.max(handoff.statement.epoch);
        is_new
    });
    let mut extended = history.clone();
    extended.append_handoffs(state, &later);
    extended.add_preimages(&page.list_preimages());
    extended
}

impl Verify {
    /// Returns a recovery that the verified `page` proves, and that may have replaced entries of the
    /// log of `state`. Only a consistency proof can show that the state is of the recovered history.
    fn find_possible_replacement(
        state: &TrustedState,
        mut history: HandoffHistory,
        page: &HandoffPage,
    ) -> Option<Replacement> {
        let trusted = &state.checkpoint.as_ref()?.checkpoint;
        history.add_preimages(&page.list_preimages());
        let extended = extend_history(state, &history, page);
        let is_later = extended.find_newest_generation()?.first_trusted_epoch > trusted.epoch;
        let replacement = history.find_replacement(&extended)?;
        (is_later && replacement.log_size < trusted.log_size).then_some(replacement)
    }

    /// Returns the conflict that must stop the users of `state`, which has refused a receipt file
    /// with `error`. That file has `page` and `checkpoint`.
    fn find_conflict(
        state: &TrustedState,
        mut history: HandoffHistory,
        page: &HandoffPage,
        checkpoint: &SignedCheckpoint,
        error: &VerifyError,
    ) -> Option<LightClientError> {
        let (handoffs, preimages) = (page.decode().ok()?, page.list_preimages());
        history.add_preimages(&preimages);
        // The verifier returns this error only for valid signatures.
        if let VerifyError::ConflictingCheckpoint { .. } = error {
            let evidence = Evidence::from_checkpoints(state.checkpoint.as_ref()?, checkpoint)?;
            return Some(match history.find_replacement(&extend_history(state, &history, page)) {
                Some(replacement) => LightClientError::HistoryReplaced { replacement, evidence },
                None => LightClientError::Conflict(evidence),
            });
        }
        // A file can omit its preimages, and nobody else is asked here. So only a higher generation counts.
        let fork = history.find_fork(state, &handoffs, &preimages, get_thread_count())?;
        let replacement = history.find_replacement(&fork.history)?;
        Some(LightClientError::HistoryReplaced { replacement, evidence: fork.evidence })
    }

    /// Fails if `error` is a conflict, and `receipt` or the providers of `file` claim a higher generation
    /// than `history`. Until its first trusted epoch, a recovery has the proofs of a fork. A false claim
    /// gets no receipt accepted, and only withholds the evidence.
    fn check_unproved_recovery(
        file: &StateFile,
        mut history: HandoffHistory,
        page: &HandoffPage,
        receipt: &ReceiptInfo,
        error: &VerifyError,
    ) -> Result<()> {
        use VerifyError::{ConflictingCheckpoint, ConflictingHandoff};
        history.add_preimages(&page.list_preimages());
        // A node of release 0.6.0 names its generation only in its handoffs.
        let handoff =
            page.handoffs.iter().find(|handoff| handoff.epoch == receipt.checkpoint.epoch);
        let preimage = handoff.and_then(|handoff| handoff.generation_preimage.as_ref());
        let claimed =
            receipt.generation.or(preimage.map(|preimage| preimage.generation.number)).unwrap_or(0);
        let (claimed, source) = (claimed, "receipt").max((file.read_claimed_generation(), "state"));
        if claimed > history.get_generation_number()
            && matches!(error, ConflictingCheckpoint { .. } | ConflictingHandoff { .. })
        {
            return Err(Exit::Unavailable.create_error(format!(
                "the {source} claims generation {claimed}, which none of its handoffs proves, and \
                 {error}: update the state, or request the receipt again with `handoff receipt`"
            )));
        }
        Ok(())
    }

    pub fn run_command(self, output: &Output) -> Result<()> {
        let now_ms = get_unix_time_ms();
        let file = self.trust.state.as_deref().map(StateFile::new).transpose()?;
        let mut state = self.trust.load_state()?;
        let mut history = self.trust.load_history(&state)?;
        let ReceiptFile { receipt, handoffs } = ReceiptFile::read(&self.receipt)?;
        let page = HandoffPage { handoffs };
        let (handoffs, decoded) = (page.decode()?, receipt.decode()?);
        match (self.trust.trusted_hash, &file) {
            (Some(hash), _) if !history.has_predecessor(hash) => {
                state = state.restore_trust(&handoffs, hash, now_ms)?;
                history.retain_trusted(&state, now_ms);
            }
            (_, Some(file)) => file.check_anchor(&state)?,
            _ => {}
        }
        let verification = (state.verify_handoffs(&handoffs, now_ms, get_thread_count()))
            .and_then(|state| state.verify_receipt(&decoded, now_ms));
        if let (Err(error), Some(file)) = (&verification, &file) {
            let conflict =
                Self::find_conflict(&state, history.clone(), &page, &decoded.checkpoint, error);
            if conflict.as_ref().and_then(LightClientError::get_replacement).is_none() {
                Self::check_unproved_recovery(file, history.clone(), &page, &receipt, error)?;
            }
            if let Some(conflict) = conflict {
                file.record_conflict(&conflict);
                return Err(conflict.into());
            }
        }
        let verified_state = verification?;
        if let Some(file) = &file
            && let Some(replacement) = Self::find_possible_replacement(&state, history, &page)
        {
            return Err(file.record_possible_replacement(replacement));
        }
        let state = verified_state;
        // The id is not in the leaf. `decode` derived it from the chain id that was just verified.
        let mut result = json!(receipt.entry);
        result["verified_with_epoch"] = json!(receipt.checkpoint.epoch);
        result["statement_hash"] = json!(state.current.statement_hash);
        output.print_result(&result)?;
        describe_rejection(&receipt.entry.commit).map_or(Ok(()), |reason| {
            let message =
                format!("the receipt is valid, but its transaction was rejected: {reason}");
            Err(Exit::Rejected.create_error(message))
        })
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
