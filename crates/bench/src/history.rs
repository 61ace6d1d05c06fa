//! Everything that clients sent and got back during a run, and its file format.
//!
//! The final log is not held in memory: it is streamed to the checker and to the file.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use handoff_crypto::Transcript;
use handoff_devnet::{Acknowledgement, Submission};
use handoff_types::{
    AccountId, Amount, Epoch, Genesis, GroupKey, Hash, LogEntry, Position, ProtocolVersion,
    Receipt, SignedCheckpoint, SignedHandoff, Transaction, Validator, hex_encoded,
};
use serde::Serialize;

pub const HISTORY_FORMAT_VERSION: u32 = 1;

/// One request to one node, without retries.
#[derive(Clone, Debug, Serialize)]
pub struct Read<T> {
    pub node_index: usize,
    pub sent_us: u64,
    pub received_us: u64,
    /// `None` if the node refused or did not respond.
    pub response: Option<T>,
}

/// A node's response about the current epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct EpochResponse {
    pub epoch: Epoch,
    pub validator_set_hash: Hash,
    pub group_key: GroupKey,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct BalanceResponse {
    pub account: AccountId,
    pub balance: Amount,
    /// The length of the log prefix whose result `balance` claims to be.
    pub log_size: u64,
}

/// A started epoch, as a node described it after the run.
#[derive(Clone, Debug, Serialize)]
pub struct EpochRecord {
    #[serde(flatten)]
    pub response: EpochResponse,
    pub protocol_version: ProtocolVersion,
    pub validators: Vec<Validator>,
    pub start_position: Position,
    pub start_timestamp_ms: u64,
    pub freeze_position: Option<Position>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub suspended_validators: Vec<AccountId>,
    /// With the sets, this determines the DKG session of `transcript`.
    pub anchor_hash: Hash,
    #[serde(with = "hex_encoded")]
    pub transcript: Arc<Transcript>,
}

/// A node's description of an epoch that may be over.
#[derive(Clone, Debug, Serialize)]
pub struct PastEpochResponse {
    pub node_index: usize,
    pub response: EpochResponse,
}

#[derive(Clone, Debug, Serialize)]
pub struct ReceiptResponse {
    pub node_index: usize,
    /// The requested position.
    pub position: Position,
    #[serde(with = "hex_encoded")]
    pub receipt: Receipt,
}

#[derive(Default)]
pub struct History {
    pub submissions: Vec<Submission>,
    pub epoch_reads: Vec<Read<EpochResponse>>,
    pub balance_reads: Vec<Read<BalanceResponse>>,
    pub past_epochs: Vec<PastEpochResponse>,
    pub receipts: Vec<ReceiptResponse>,
    /// The node and the position of each receipt whose JSON contradicts its bytes.
    pub malformed_receipts: Vec<(usize, Position)>,
    /// The leaf hash of each position that a page has served.
    pub served_leaves: BTreeMap<u64, Hash>,
    /// The distinct checkpoints of the proved pages.
    pub page_checkpoints: Vec<SignedCheckpoint>,
    /// The nodes that kept a program without the last epoch's protocol version.
    pub outdated_node_indices: Vec<usize>,
    /// The responses that were already wrong when they arrived.
    pub wrong_responses: Vec<String>,
    /// The first checkpoint of each epoch, which ended its gate.
    pub checkpoints: Vec<SignedCheckpoint>,
    /// From epoch 0, read after the last entry of the final log was committed.
    pub epochs: Vec<EpochRecord>,
    /// From the handoff that entered epoch 1.
    pub handoffs: Vec<SignedHandoff>,
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Line<'a> {
    Header {
        format_version: u32,
        genesis: &'a Genesis,
    },
    Submission(&'a Submission),
    EpochRead(&'a Read<EpochResponse>),
    BalanceRead(&'a Read<BalanceResponse>),
    PastEpoch(&'a PastEpochResponse),
    Receipt(&'a ReceiptResponse),
    Epoch(&'a EpochRecord),
    Handoff {
        #[serde(with = "hex_encoded")]
        handoff: &'a SignedHandoff,
    },
    Checkpoint {
        #[serde(with = "hex_encoded")]
        checkpoint: &'a SignedCheckpoint,
    },
    LogEntry {
        #[serde(flatten)]
        result: Acknowledgement,
        timestamp_ms: u64,
        transaction: &'a Transaction,
    },
}

/// Writes a history as JSON lines.
pub struct HistoryWriter(BufWriter<File>);

impl HistoryWriter {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot create {}", path.display()));
        Ok(Self(BufWriter::with_capacity(1 << 20, file?)))
    }

    fn write_lines<'a>(&mut self, lines: impl IntoIterator<Item = Line<'a>>) -> Result<()> {
        for line in lines {
            serde_json::to_writer(&mut self.0, &line).context("cannot write the history")?;
            self.0.write_all(b"\n")?;
        }
        self.0.flush().context("cannot write the history")
    }

    pub fn write_history(&mut self, genesis: &Genesis, history: &History) -> Result<()> {
        self.write_lines([Line::Header { format_version: HISTORY_FORMAT_VERSION, genesis }])?;
        self.write_lines(history.submissions.iter().map(Line::Submission))?;
        self.write_lines(history.epoch_reads.iter().map(Line::EpochRead))?;
        self.write_lines(history.balance_reads.iter().map(Line::BalanceRead))?;
        self.write_lines(history.past_epochs.iter().map(Line::PastEpoch))?;
        self.write_lines(history.receipts.iter().map(Line::Receipt))?;
        self.write_lines(
            history.checkpoints.iter().map(|checkpoint| Line::Checkpoint { checkpoint }),
        )?;
        self.write_lines(history.epochs.iter().map(Line::Epoch))?;
        self.write_lines(history.handoffs.iter().map(|handoff| Line::Handoff { handoff }))
    }

    pub fn write_entries(&mut self, entries: &[LogEntry]) -> Result<()> {
        self.write_lines(entries.iter().map(|entry| Line::LogEntry {
            result: entry.into(),
            timestamp_ms: entry.timestamp_ms,
            transaction: &entry.transaction,
        }))
    }
}
