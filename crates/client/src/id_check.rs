//! Checks that a node's response to a submission has the ids of the submitted transactions. A node
//! could otherwise return the id and the position of another entry, whose receipt is valid.
//!
//! An id depends on the chain id, which the response names. A transaction's signature is valid for only
//! one chain id, so one verification for each node authenticates that header.

use std::str::FromStr;
use std::sync::Arc;

use handoff_api::headers;
use handoff_types::{
    ChainId, SigningDomain, Transaction, TransactionId, compute_transaction_digests,
};
use hyper::HeaderMap;
use parking_lot::Mutex;

/// Keeps the last chain id that a signature has confirmed. Clones share it.
#[derive(Clone, Debug, Default)]
pub(crate) struct IdCheck(Arc<Mutex<Option<ChainId>>>);

fn parse_header<T: FromStr>(map: &HeaderMap, name: &str) -> Option<T> {
    map.get(name)?.to_str().ok()?.parse().ok()
}

/// The error is the cause of an invalid response.
pub(crate) fn compare_ids(actual: TransactionId, expected: TransactionId) -> Result<(), String> {
    if actual == expected {
        return Ok(());
    }
    Err(format!("it has the transaction id {actual}, expected {expected}"))
}

impl IdCheck {
    /// `accepted` has each transaction that the node has not refused, with the id in the response.
    pub fn check_ids(
        &self,
        map: &HeaderMap,
        accepted: &[(&Transaction, TransactionId)],
    ) -> Result<(), String> {
        let Some((first, _)) = accepted.first() else { return Ok(()) };
        let chain_id = parse_header(map, headers::CHAIN_ID).ok_or_else(|| {
            format!("it lacks the header {}, which a proxy must pass", headers::CHAIN_ID)
        })?;
        if *self.0.lock() != Some(chain_id) {
            let genesis_hash = parse_header(map, headers::GENESIS_HASH);
            if !first.has_valid_signature(SigningDomain { chain_id, genesis_hash }) {
                return Err(format!("it accepts a signature that is invalid on chain {chain_id}"));
            }
            *self.0.lock() = Some(chain_id);
        }
        let transactions = accepted.iter().map(|(transaction, _)| *transaction);
        let digests = compute_transaction_digests(&chain_id, transactions);
        accepted.iter().zip(digests).try_for_each(|((transaction, actual), digest)| {
            compare_ids(*actual, transaction.body.build_id(&digest))
        })
    }
}
