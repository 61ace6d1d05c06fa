//! Verifying a page of entries against a signed checkpoint.

use handoff_types::{AccountId, LogEntry, Position, ProvedPage, merkle};

use crate::{TrustedState, VerifyError};

/// What a client asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageRequest {
    pub from: Position,
    /// `None` for the whole log.
    pub account: Option<AccountId>,
}

impl PageRequest {
    /// The positions of `page` increase and are in its checkpoint's log.
    fn check_page(&self, page: &ProvedPage) -> Result<(), String> {
        let (from, next_position) = (self.from.0, page.next_position.0);
        let max_position = from.max(page.checkpoint.checkpoint.log_size);
        if !(from..=max_position).contains(&next_position) {
            return Err(format!(
                "next_position is {next_position}, expected {from} to {max_position}"
            ));
        }
        for entry in &page.entries {
            let position = entry.position;
            if !(from..next_position).contains(&position.0) {
                return Err(format!(
                    "it has position {position}, and its next_position is {next_position}"
                ));
            }
            if let Some(account) = &self.account
                && entry.iter_accounts().all(|other| other != account)
            {
                return Err(format!("the entry at position {position} is not one of {account}"));
            }
        }
        let (actual, expected) = (page.entries.len() as u64, next_position - from);
        if self.account.is_none() && actual != expected {
            return Err(format!("it has {actual} entries, expected {expected}"));
        }
        Ok(())
    }
}

impl TrustedState {
    /// Verifies that the entries of `page` are in the log, and match `request`. Their outcomes may
    /// still be rejections.
    ///
    /// A page of the whole log has every entry below its `next_position`. A page of an account may
    /// omit entries, which only [`TrustedState::verify_balance`] exposes.
    pub fn verify_page(
        &self,
        page: &ProvedPage,
        request: PageRequest,
        now_ms: u64,
    ) -> Result<Self, VerifyError> {
        let ProvedPage { entries, proof, checkpoint: signed, .. } = page;
        let hash_entry = |entry: &LogEntry| (entry.position.0, entry.compute_leaf_hash());
        let leaves = Vec::from_iter(entries.iter().map(hash_entry));
        let root = merkle::compute_multiproof_root(&leaves, signed.checkpoint.log_size, proof);
        if root != Some(signed.checkpoint.log_root) {
            return Err(VerifyError::InvalidMultiproof { entry_count: entries.len() });
        }
        let from = request.from;
        request.check_page(page).map_err(|cause| VerifyError::InvalidPage { from, cause })?;
        self.verify_checkpoint(signed, now_ms)
    }
}
