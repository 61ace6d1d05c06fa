//! Which refusals end a submission.
//!
//! Only a final refusal shows that a transaction can never take effect. After any other, such as
//! `pruned` or `expiry_too_far`, it may have committed or may still, so every other node is asked.
//! A node of another chain responds with `invalid_transaction` too, so that is final only from every node.

use std::sync::Arc;
use std::time::Duration;

use handoff_api::ErrorCode;

use super::SubmitError;
use super::health::Node;
use super::pool::{Pool, contains_node};
use crate::ClientError;

/// The failed requests of one transaction.
#[derive(Clone, Default)]
pub(super) struct Refusals {
    /// The nodes whose error was not retryable. They are not asked again.
    refusing_nodes: Vec<Arc<Node>>,
    /// The nodes that returned any error.
    failed_nodes: Vec<Arc<Node>>,
    /// The nodes that responded with `invalid_transaction`.
    invalidating_nodes: Vec<Arc<Node>>,
    last_refusal: Option<ClientError>,
    last_retryable_error: Option<ClientError>,
}

impl Refusals {
    pub fn get_refusing_nodes(&self) -> &[Arc<Node>] {
        &self.refusing_nodes
    }

    pub fn get_failed_nodes(&self) -> &[Arc<Node>] {
        &self.failed_nodes
    }

    /// Returns the last refusal, which explains more than the last retryable error.
    pub fn get_last_error(&self) -> Option<ClientError> {
        self.last_refusal.as_ref().or(self.last_retryable_error.as_ref()).cloned()
    }

    /// Fails if `error` is a final refusal.
    pub fn record_error(
        &mut self,
        node: &Arc<Node>,
        error: ClientError,
    ) -> Result<(), SubmitError> {
        if !contains_node(&self.failed_nodes, node) {
            self.failed_nodes.push(node.clone());
        }
        let is_invalid = error.get_code() == Some(ErrorCode::InvalidTransaction);
        if is_invalid {
            self.invalidating_nodes.push(node.clone());
        }
        match error {
            ClientError::Api(error) if error.code.is_final_refusal() && !is_invalid => {
                return Err(SubmitError::Refused(error));
            }
            _ if error.is_retryable() => self.last_retryable_error = Some(error),
            _ => {
                self.refusing_nodes.push(node.clone());
                self.last_refusal = Some(error);
            }
        }
        Ok(())
    }

    /// Returns the lower bound of the backoff after a recorded error of `node`, or `None` for an
    /// immediate retry. `retry_after` is that of `overloaded`. It applies only if every available node
    /// has failed, since the retry otherwise goes to one that has not.
    pub fn get_min_backoff(
        &self,
        pool: &Pool,
        node: &Arc<Node>,
        retry_after: Option<Duration>,
    ) -> Option<Duration> {
        if pool.has_alternative(node, &self.failed_nodes) {
            return retry_after.map(|_| Duration::ZERO);
        }
        Some(retry_after.unwrap_or_default())
    }

    /// Fails after `unknown_account` or `refused` if only `silent_nodes` and unavailable or overloaded
    /// nodes are left to ask. That refusal follows a read barrier, so they would repeat it.
    pub fn check_responsive_nodes<'a>(
        &'a self,
        pool: &'a Pool,
        silent_nodes: impl Iterator<Item = &'a Arc<Node>>,
    ) -> Result<(), SubmitError> {
        let excluded = silent_nodes.chain(pool.iter_unusable_nodes()).chain(&self.failed_nodes);
        if let Some(refusal) = &self.last_refusal
            && matches!(refusal.get_code(), Some(ErrorCode::UnknownAccount | ErrorCode::Refused))
            && !pool.has_other_node(&Vec::from_iter(excluded.cloned()))
        {
            return Err(SubmitError::Unresolved(refusal.clone()));
        }
        Ok(())
    }

    /// Fails if no node of `pool` is left to ask.
    ///
    /// An unavailable node may be the only one with the whole log, so it is retried. It would
    /// repeat a refusal that describes the chain's state, so after one of those it is asked once.
    pub fn check_remaining_nodes(&self, pool: &Pool) -> Result<(), SubmitError> {
        let Some(refusal) = &self.last_refusal else { return Ok(()) };
        if let ClientError::Api(error) = refusal
            && error.code == ErrorCode::InvalidTransaction
            && !pool.has_other_node(&self.invalidating_nodes)
        {
            return Err(SubmitError::Refused(error.clone()));
        }
        let finished_nodes = match refusal.get_code() {
            Some(
                ErrorCode::ExpiryTooFar
                | ErrorCode::UnknownAccount
                | ErrorCode::Refused
                | ErrorCode::InvalidTransaction,
            ) => &self.failed_nodes,
            _ => &self.refusing_nodes,
        };
        if pool.has_other_node(finished_nodes) {
            return Ok(());
        }
        Err(SubmitError::Unresolved(refusal.clone()))
    }
}
