//! Remembers which providers' logs were proved to be prefixes of the trusted log, so that a provider
//! that has stopped needs no second consistency proof after the others have pruned its position.

use std::collections::BTreeMap;

use futures_util::stream::{FuturesUnordered, StreamExt};
use handoff_crypto::hash_parts;
use handoff_types::{Hash, SignedCheckpoint, merkle};
use serde::{Deserialize, Serialize};

use super::LightClient;
use super::update::UpdateResult;
use crate::NodeClient;

/// The size and the Merkle root of a checkpoint's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct TreeHead {
    pub log_size: u64,
    log_root: Hash,
}

impl From<&SignedCheckpoint> for TreeHead {
    fn from(signed: &SignedCheckpoint) -> Self {
        Self { log_size: signed.checkpoint.log_size, log_root: signed.checkpoint.log_root }
    }
}

/// The providers' checkpoints whose logs were proved to be prefixes of one trusted log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProvenPrefixes {
    trusted_log: Option<TreeHead>,
    checkpoints: BTreeMap<Hash, TreeHead>,
}

/// Identifies `provider` in saved data, without a secret that its URL's path may contain.
pub(super) fn hash_url(provider: &NodeClient) -> Hash {
    hash_parts(&[provider.get_url().as_bytes()])
}

impl LightClient {
    /// Restores a saved [`LightClient::get_proven_prefixes`]. One of another trusted log counts only
    /// if a provider proves in the next update that the state's log extends that log.
    #[must_use]
    pub fn with_proven_prefixes(mut self, prefixes: ProvenPrefixes) -> Self {
        if prefixes.trusted_log == self.state.checkpoint.as_ref().map(TreeHead::from) {
            self.proven_checkpoints = prefixes.checkpoints;
        } else {
            self.pending_prefixes = prefixes;
        }
        self
    }

    /// Returns the results of the consistency proofs, which providers may have pruned before a restart.
    pub fn get_proven_prefixes(&self) -> ProvenPrefixes {
        ProvenPrefixes {
            trusted_log: self.state.checkpoint.as_ref().map(TreeHead::from),
            checkpoints: self.proven_checkpoints.clone(),
        }
    }

    /// Adopts `pending_prefixes` if a provider proves that the trusted log extends their log.
    pub(super) async fn adopt_pending_prefixes<T>(&mut self, results: &[UpdateResult<'_, T>]) {
        if self.verify_pending_prefixes(results).await {
            self.proven_checkpoints = std::mem::take(&mut self.pending_prefixes).checkpoints;
        }
    }

    async fn verify_pending_prefixes<T>(&self, results: &[UpdateResult<'_, T>]) -> bool {
        let trusted_log = self.state.checkpoint.as_ref().map(TreeHead::from);
        let logs = self.pending_prefixes.trusted_log.zip(trusted_log);
        let Some((old, new)) = logs.filter(|(old, new)| (1..new.log_size).contains(&old.log_size))
        else {
            return false;
        };
        let mut requests: FuturesUnordered<_> = (results.iter())
            .filter(|(update, _)| update.checkpoint.is_some())
            .map(|(update, _)| update.provider.get_consistency_proof(old.log_size, new.log_size))
            .collect();
        while let Some(result) = requests.next().await {
            let roots = result.ok().and_then(|response| {
                merkle::compute_consistency_roots(old.log_size, new.log_size, &response.proof)
            });
            if roots == Some([old.log_root, new.log_root]) {
                return true;
            }
        }
        false
    }
}
