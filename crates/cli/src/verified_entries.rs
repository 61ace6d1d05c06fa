//! `handoff verify-entries`, which prints an account's entries after verifying one proof for each page.

use std::time::{Duration, Instant};

use anyhow::Result;
use handoff_client::api::{Cursor, Entry, ErrorCode, parse_account};
use handoff_client::{Deposit, LightClient, LightClientError, UncomparedProvider, VerifiedPage};
use handoff_types::{AccountId, Position};
use serde::Serialize;
use serde_json::json;

use crate::accounts::{PageStart, summarize_entries};
use crate::checkpoint_wait::{CHECKPOINT_TIMEOUT, RETRY_INTERVAL};
use crate::light_client::Providers;
use crate::output::Output;
use crate::proofs::TrustSource;

#[derive(clap::Args)]
pub struct VerifyEntries {
    #[arg(value_parser = parse_account)]
    account: AccountId,
    /// List only the successful transfers from other accounts, as deposits
    #[arg(long)]
    deposits: bool,
    #[command(flatten)]
    start: PageStart,
    #[command(flatten)]
    trust: TrustSource,
    #[command(flatten)]
    providers: Providers,
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum PageContent<'a> {
    Entries(&'a [Entry]),
    Deposits(Vec<Deposit<'a>>),
}

#[derive(Serialize)]
struct PageResult<'a> {
    #[serde(flatten)]
    content: PageContent<'a>,
    next_position: Position,
    generation: u64,
    uncompared_providers: &'a [UncomparedProvider],
}

impl VerifyEntries {
    /// A node's wait for a checkpoint may be shorter than `checkpoint_interval_ms`.
    async fn fetch_page(
        &self,
        client: &mut LightClient,
        cursor: Cursor,
        wait: Duration,
    ) -> Result<VerifiedPage, LightClientError> {
        let started_at = Instant::now();
        loop {
            match client.fetch_entries(Some(self.account), cursor, wait).await {
                Err(LightClientError::Request(error))
                    if error.get_code() == Some(ErrorCode::HistoryUnavailable)
                        && started_at.elapsed() < CHECKPOINT_TIMEOUT => {}
                result => return result,
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    fn print_page(&self, page: &VerifiedPage, client: &LightClient, output: &Output) -> Result<()> {
        let content = match self.deposits {
            true => PageContent::Deposits(page.iter_deposits(self.account).collect()),
            false => PageContent::Entries(&page.entries),
        };
        let Cursor { position: next_position, generation } = page.next_cursor;
        let uncompared_providers = client.get_uncompared_providers();
        let result = PageResult { content, next_position, generation, uncompared_providers };
        output.print_results(std::slice::from_ref(&result), || {
            let mut summary = json!(result);
            if !self.deposits {
                summary["entries"] = summarize_entries(&page.entries);
            }
            summary
        })
    }

    /// Prints pages up to the log size that the first one has proved, so that it ends on a busy chain too.
    pub async fn run_command(self, output: &Output) -> Result<()> {
        let print_pages = async |client: &mut LightClient| {
            let (mut cursor, mut wait) = (self.start.get_cursor(), self.start.get_wait());
            let mut first_log_size = None;
            loop {
                let page = self.fetch_page(client, cursor, std::mem::take(&mut wait)).await?;
                let result = self.print_page(&page, client, output);
                let end_position = *first_log_size.get_or_insert(client.get_trusted_log_size());
                cursor = page.next_cursor;
                if result.is_err() || page.entries.is_empty() || cursor.position.0 >= end_position {
                    return Ok(result);
                }
            }
        };
        let result = self.trust.run_light_client(&self.providers, print_pages).await;
        result.map_err(|error| self.trust.add_resume_cursor(error, self.start.get_cursor()))?.0
    }
}
