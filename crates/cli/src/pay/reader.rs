//! Reads the chain for `handoff pay`. Only the sender's log entries decide the result of a row.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use handoff_client::api::{AccountInfo, Cursor, MAX_PAGE_SIZE};
use handoff_client::{ClientError, NodeClient};
use handoff_types::{AccountId, Amount, Position};
use tokio::time::{Instant, sleep};

use super::journal::{Journal, Record, RowEntry};
use super::payer::STALL_TIMEOUT;
use crate::checkpoint_wait::RETRY_INTERVAL;
use crate::nodes::NodeList;
use crate::output::print_progress;

/// A page at this position is empty, and therefore follows a read barrier.
const UNUSED_POSITION: Position = Position(1 << 62);
/// Each look-up waits for a read barrier, and takes one connection.
const MAX_CONCURRENT_LOOKUPS: usize = 64;

/// The sender's account and the fees after a read barrier. A fee is the highest of the present and the
/// scheduled ones, since a handoff can come before any transaction commits.
pub struct ChainState {
    pub account: AccountInfo,
    pub fee: Amount,
    /// What a transfer to a new account pays instead, if that is more.
    pub account_fee: Option<Amount>,
    /// Whether a transfer to a new account pays more already.
    has_account_fee: bool,
    pub max_expiry_ms: u64,
}

pub struct ChainReader {
    nodes: NodeList,
    /// The recipients that a look-up has found. Only a recovery removes an account.
    existing_accounts: BTreeSet<AccountId>,
}

impl ChainReader {
    pub fn new(nodes: NodeList) -> Self {
        Self { nodes, existing_accounts: BTreeSet::new() }
    }

    /// The node that responds is asked first afterwards, so that a silent one delays only one request.
    async fn query_nodes<T>(
        &mut self,
        request: impl AsyncFn(&NodeClient) -> Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        let request = async |node: &NodeClient| Ok((request(node).await?, node.clone()));
        let (response, responder) = self.nodes.query(request).await?;
        self.nodes.0.sort_by_key(|node| node.get_url() != responder.get_url());
        Ok(response)
    }

    pub async fn fetch_state(&mut self, sender: &AccountId) -> Result<ChainState, ClientError> {
        let fetch_both = async |node: &NodeClient| {
            tokio::try_join!(node.get_account(sender), node.get_governance())
        };
        let (account, governance) = self.query_nodes(fetch_both).await?;
        let parameters = governance.parameters;
        let (mut fee, mut account_fee) = (parameters.transaction_fee, governance.account_fee);
        for scheduled in governance.scheduled_parameters {
            fee = fee.max(scheduled.parameters.transaction_fee);
            account_fee = account_fee.max(Some(scheduled.parameters.account_fee));
        }
        let account_fee = account_fee.filter(|account_fee| *account_fee > fee);
        Ok(ChainState {
            account,
            fee,
            account_fee,
            has_account_fee: governance.account_fee.is_some(),
            max_expiry_ms: parameters.max_expiry_ms,
        })
    }

    pub fn count_existing_accounts(&self) -> usize {
        self.existing_accounts.len()
    }

    /// Returns how many of `recipients` no look-up has found.
    pub fn count_unknown_accounts(&self, recipients: &BTreeSet<AccountId>) -> usize {
        recipients.difference(&self.existing_accounts).count()
    }

    /// Returns how many of `recipients` do not exist, so that a transfer to them pays the account fee.
    pub async fn count_new_accounts(
        &mut self,
        recipients: &BTreeSet<AccountId>,
        state: &ChainState,
    ) -> Result<usize, ClientError> {
        let Self { nodes, existing_accounts } = self;
        let unknown = Vec::from_iter(recipients.difference(existing_accounts).copied());
        print_progress(format_args!("looking up {} recipients", unknown.len()));
        let fetch_account = async |account| {
            let deadline = Instant::now() + STALL_TIMEOUT;
            loop {
                let result = nodes.query(async |node| node.get_account(&account).await).await;
                match result.as_ref().err().and_then(ClientError::get_retry_after) {
                    Some(delay) if delay < deadline - Instant::now() => {
                        sleep(delay.max(RETRY_INTERVAL)).await
                    }
                    _ => return result.map(|info| (account, info)),
                }
            }
        };
        let mut accounts =
            stream::iter(unknown).map(fetch_account).buffer_unordered(MAX_CONCURRENT_LOOKUPS);
        while let Some((account, info)) = accounts.try_next().await? {
            // The response has no `account_fee` either while that fee is only scheduled.
            if info.account_fee.is_none() && (state.has_account_fee || info.balance.0 > 0) {
                existing_accounts.insert(account);
            }
        }
        Ok(recipients.difference(existing_accounts).count())
    }

    /// Returns the present generation, with the position from which recoveries have replaced the log
    /// of `generation`. A node that remains on a discarded history cannot commit the read barrier.
    pub async fn fetch_generation(&mut self, generation: u64) -> Result<Cursor, ClientError> {
        let cursor = Cursor { position: UNUSED_POSITION, generation };
        let fetch_page = async |node: &NodeClient| node.get_log(cursor, 1, Duration::ZERO).await;
        let result = self.query_nodes(fetch_page).await;
        result.map(|_| cursor).or_else(|error| error.get_resume_cursor().ok_or(error))
    }

    /// Reads one page into `journal`, and returns whether it had entries.
    pub async fn read_page(&mut self, journal: &mut Journal, wait: Duration) -> Result<bool> {
        let (plan, cursor) = (journal.plan.clone(), journal.get_cursor());
        let fetch_page = async |node: &NodeClient| {
            node.get_account_entries(&plan.sender, cursor, MAX_PAGE_SIZE, wait).await
        };
        let page = self.query_nodes(fetch_page).await?;
        let entries = page.entries.iter().filter_map(|entry| {
            let row_index = plan.find_row(&entry.transaction.body)?;
            Some((row_index, RowEntry { commit: entry.commit.clone(), fee: entry.fee }))
        });
        let record = Record {
            cursor: page.get_next_cursor(),
            entries: entries.collect(),
            signed_expiry_ms: None,
        };
        journal.append_record(&record)?;
        Ok(!page.entries.is_empty())
    }

    /// Returns a present state. `journal` then has every entry of its plan up to that state.
    pub async fn update_journal(&mut self, journal: &mut Journal) -> Result<ChainState> {
        let state = self.fetch_state(&journal.plan.sender).await?;
        let (cursor, entry_count) = (journal.get_cursor(), journal.count_entries());
        // The pages below name this generation, so a node of a discarded history refuses them.
        let Cursor { position, generation } = self.fetch_generation(cursor.generation).await?;
        if generation != cursor.generation {
            self.existing_accounts.clear();
        }
        let cursor = Cursor { position: position.min(cursor.position), generation };
        journal.append_record(&Record { cursor, entries: Vec::new(), signed_expiry_ms: None })?;
        let lost_count = entry_count - journal.count_entries();
        if lost_count > 0 {
            print_progress(format_args!(
                "a recovery has replaced the log from position {position}, and with it the entries \
                 of {lost_count} rows, which are open again"
            ));
        }
        // A generation that is no ancestor resumes from position 0, which the nodes may have pruned.
        if cursor.position < journal.start.position {
            let shared = self.fetch_generation(journal.start.generation).await?;
            let position = shared.position.min(journal.start.position);
            if shared.generation == generation && position > cursor.position {
                let cursor = Cursor { position, generation };
                journal.append_record(&Record {
                    cursor,
                    entries: Vec::new(),
                    signed_expiry_ms: None,
                })?;
            }
        }
        while journal.get_entries().contains(&None)
            && journal.get_cursor().position.0 < state.account.log_size
            && self.read_page(journal, Duration::ZERO).await?
        {}
        Ok(state)
    }
}
