//! Renewing a saved receipt, also after every node has pruned its entry.

use std::cell::Cell;
use std::path::PathBuf;

use anyhow::Result;
use handoff_client::api::{GenerationList, ReceiptInfo};
use handoff_client::verifier::{LinkError, get_link_size, link_receipt};
use handoff_client::{ClientError, NodeClient};
use handoff_types::{Epoch, Receipt};

use crate::exit::Exit;
use crate::nodes::Nodes;
use crate::output::{Output, print_progress};
use crate::proofs::ReceiptFile;

#[derive(clap::Args)]
pub struct LinkReceipt {
    /// The output of `handoff receipt`, of this command or of `GET /v1/receipts/{position}`
    receipt: PathBuf,
    /// The first epoch whose handoff is included: one after the epoch that the verifier trusts
    #[arg(long, value_name = "EPOCH", default_value = "1")]
    from_epoch: Epoch,
    /// The receipt file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    nodes: Nodes,
}

/// Whether `receipt` has the path to the root of its subtree.
pub fn is_linkable(receipt: &ReceiptInfo) -> bool {
    get_link_size(receipt.entry.commit.position) <= receipt.checkpoint.log_size
}

/// Returns `None` if the node's log does not have the entry of `saved`.
async fn fetch_link(node: &NodeClient, saved: &Receipt) -> Result<Option<Receipt>, ClientError> {
    let describe_invalid = |cause: String| ClientError::InvalidResponse {
        url: node.get_url().into(),
        status: 200,
        cause,
    };
    let (position, old_size) = (saved.entry.position, get_link_size(saved.entry.position));
    if saved.checkpoint.checkpoint.log_size < old_size {
        let receipt = node.get_receipt(position).await?.decode();
        let receipt = receipt.map_err(|error| describe_invalid(error.to_string()))?;
        return Ok((receipt.entry == saved.entry).then_some(receipt));
    }
    let checkpoint = node.get_checkpoint().await?.decode();
    let checkpoint = checkpoint.map_err(|error| describe_invalid(error.to_string()))?;
    let proof = match checkpoint.checkpoint.log_size {
        new_size if new_size < old_size => Vec::new(),
        new_size => node.get_consistency_proof(old_size, new_size).await?.proof,
    };
    match link_receipt(saved, checkpoint, &proof) {
        Err(LinkError::Mismatch { .. }) => Ok(None),
        result => result.map(Some).map_err(|error| describe_invalid(error.to_string())),
    }
}

impl LinkReceipt {
    pub async fn run_command(self, output: &Output) -> Result<()> {
        let ReceiptFile { receipt: info, .. } = ReceiptFile::read(&self.receipt)?;
        let saved = info.decode()?;
        if !is_linkable(&info) {
            print_progress(format_args!(
                "the receipt is from before the log had {} entries, so only a node that has its \
                 entry can renew it",
                get_link_size(saved.entry.position)
            ));
        }
        // Each node is asked once, unless it is silent.
        let mismatch_count = Cell::new(0);
        let fetch_file = async |node: &NodeClient| {
            let Some(receipt) = fetch_link(node, &saved).await? else {
                mismatch_count.set(mismatch_count.get() + 1);
                let (url, cause) =
                    (node.get_url().into(), "its log does not match the receipt".into());
                return Err(ClientError::InvalidResponse { url, status: 200, cause });
            };
            // A node of release 0.6.0 lacks this route.
            let list = node.get_json::<GenerationList>("/v1/generations").await.ok();
            let generation = list.and_then(|list| Some(list.generations.last()?.number));
            let receipt = ReceiptInfo { generation, ..(&receipt).into() };
            ReceiptFile::fetch_handoffs(receipt, self.from_epoch, node).await
        };
        let nodes = self.nodes.select_chain()?;
        match nodes.query_ready_node(fetch_file, |file| file.receipt.checkpoint.height).await {
            Err(_) if mismatch_count.get() == nodes.0.len() => Err(Exit::VerificationFailed
                .create_error(format!(
                    "each node's log does not match the receipt of position {}: the file is altered, a \
                     recovery has replaced that part of the log, or the responses are false",
                    saved.entry.position
                ))),
            result => result?.write(&self.output, output),
        }
    }
}
