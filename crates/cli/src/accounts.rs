//! An account's entries, and its balance with a proof or at a log size.

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::Result;
use handoff_client::api::{Cursor, Entry, MAX_PAGE_SIZE, parse_account};
use handoff_client::{LightClient, NodeClient};
use handoff_types::{AccountId, Action, Position};
use serde_json::{Value, json};

use crate::checkpoint_wait::wait_for_state_proof;
use crate::light_client::Providers;
use crate::nodes::Nodes;
use crate::output::{Output, print_progress};
use crate::proofs::TrustSource;

/// Where a stream of entries continues, and how long to wait for it.
#[derive(clap::Args)]
pub struct PageStart {
    /// The first log position: 0, or the next_position of the previous page
    #[arg(long, value_name = "POSITION", default_value = "0")]
    from: Position,
    /// The generation of the previous page, which detects a recovery that has replaced its entries
    #[arg(long, value_name = "NUMBER", default_value = "0")]
    generation: u64,
    /// How long to wait for the first entry. A node waits at most 30 seconds
    #[arg(long, value_name = "SECONDS", default_value = "0")]
    wait_seconds: u32,
}

impl PageStart {
    pub fn get_cursor(&self) -> Cursor {
        Cursor { position: self.from, generation: self.generation }
    }

    pub fn get_wait(&self) -> Duration {
        Duration::from_secs(self.wait_seconds.into())
    }
}

/// Returns the table of text output.
pub fn summarize_entries(entries: &[Entry]) -> Value {
    let rows = entries.iter().map(|entry| {
        let body = &entry.transaction.body;
        let (recipient, amount, reference) = match &body.action {
            Action::Transfer { recipient, amount, reference } => {
                (Some(recipient), Some(amount), Some(reference))
            }
            _ => (None, None, None),
        };
        json!({
            "position": entry.commit.position,
            "type": json!(body.action.get_inner_action())["type"],
            "outcome": entry.commit.outcome,
            "sender": body.sender,
            "recipient": recipient,
            "amount": amount,
            "fee": entry.fee,
            "reference": reference,
        })
    });
    rows.collect()
}

#[derive(clap::Args)]
pub struct ListEntries {
    #[arg(value_parser = parse_account)]
    account: AccountId,
    #[command(flatten)]
    start: PageStart,
    /// The most entries to list, up to 1,000. With fewer, the account has no later entry
    #[arg(long, value_name = "COUNT", default_value = "100")]
    limit: NonZeroUsize,
    #[command(flatten)]
    nodes: Nodes,
}

impl ListEntries {
    pub async fn run_command(self, output: &Output) -> Result<()> {
        let (cursor, wait) = (self.start.get_cursor(), self.start.get_wait());
        let fetch_page = async |cursor: Cursor, limit, wait| {
            let fetch = async |node: &NodeClient| {
                node.get_account_entries(&self.account, cursor, limit, wait).await
            };
            self.nodes.query(fetch).await
        };
        let limit = self.limit.get().min(MAX_PAGE_SIZE);
        let mut page = fetch_page(cursor, limit, wait).await?;
        // A node may end a page early, as at the end of a store's entries. Only an empty one is the last.
        while (1..limit).contains(&page.entries.len()) {
            let remaining_count = limit - page.entries.len();
            match fetch_page(page.get_next_cursor(), remaining_count, Duration::ZERO).await {
                Ok(next) if next.entries.is_empty() => break,
                Ok(next) => {
                    (page.next_position, page.generation) = (next.next_position, next.generation);
                    page.entries.extend(next.entries);
                }
                Err(error) => {
                    let position = page.next_position;
                    print_progress(format_args!(
                        "warning: the account may have more entries from position {position}: {error:#}"
                    ));
                    break;
                }
            }
        }
        let summary = json!({
            "entries": summarize_entries(&page.entries),
            "next_position": page.next_position,
            "generation": page.generation,
        });
        output.print_with_summary(&json!(page), &summary)
    }
}

#[derive(clap::Args)]
pub struct ShowBalance {
    #[arg(value_parser = parse_account)]
    account: AccountId,
    /// Show the balance after exactly this many log entries. Default: the present one
    #[arg(long, value_name = "COUNT")]
    log_size: Option<u64>,
    #[command(flatten)]
    nodes: Nodes,
}

impl ShowBalance {
    pub async fn run_command(self, output: &Output) -> Result<()> {
        let fetch = async |node: &NodeClient| node.get_balance(&self.account, self.log_size).await;
        output.print_result(&self.nodes.query(fetch).await?)
    }
}

#[derive(clap::Args)]
pub struct VerifyBalance {
    #[arg(value_parser = parse_account)]
    account: AccountId,
    /// Accept only a checkpoint that includes the entry at this position
    #[arg(long, value_name = "POSITION")]
    min_position: Option<Position>,
    #[command(flatten)]
    trust: TrustSource,
    #[command(flatten)]
    providers: Providers,
}

impl VerifyBalance {
    pub async fn run_command(self, output: &Output) -> Result<()> {
        let fetch_balance = async |client: &mut LightClient| {
            let chain_id = client.get_state().chain_id;
            let fetch_proof = async |position| client.fetch_balance(&self.account, position).await;
            let read_log_size =
                async |node: &NodeClient| Ok(node.get_balance(&self.account, None).await?.log_size);
            wait_for_state_proof(
                &self.providers,
                chain_id,
                self.min_position,
                fetch_proof,
                read_log_size,
            )
            .await
        };
        let (proof, uncompared_providers) =
            self.trust.run_light_client(&self.providers, fetch_balance).await?;
        let checkpoint = &proof.checkpoint.checkpoint;
        output.print_result(&json!({
            "account": proof.account,
            "balance": proof.balance,
            "log_size": checkpoint.log_size,
            "timestamp_ms": checkpoint.timestamp_ms,
            "verified_with_epoch": checkpoint.epoch,
            "uncompared_providers": uncompared_providers,
        }))
    }
}
