//! The state in which this node's epoch began, while that epoch has no signed checkpoint.
//!
//! A chain can stop just after a handoff, and need a node of an earlier epoch for both its quorum and
//! its first checkpoint. If that node's trust has expired, no signature proves a state of the new
//! epoch, so its operator names one by a [`TrustedHash`]. The initial state is the same on all nodes
//! of the epoch, and each restart replays it, since only a signed state is written to disk.

use std::cell::OnceCell;

use handoff_chain::Snapshot;
use handoff_types::{Checkpoint, Hash, Lineage, TrustedHash};

use crate::InitialStateOffer;

pub(crate) struct InitialState {
    pub snapshot: Snapshot,
    /// Computing `checkpoint` hashes the changed pages, which a running chain must not do during its handoff.
    checkpoint: OnceCell<Checkpoint>,
}

impl InitialState {
    pub fn new(snapshot: Snapshot) -> Self {
        Self { snapshot, checkpoint: OnceCell::new() }
    }

    pub fn compute_checkpoint(&self) -> &Checkpoint {
        self.checkpoint.get_or_init(|| self.snapshot.compute_checkpoint())
    }

    /// Returns `None` until the first call of [`InitialState::compute_checkpoint`].
    pub fn find_trusted_hash(&self, lineage: &Lineage) -> Option<TrustedHash> {
        let checkpoint = self.checkpoint.get()?;
        let statement_hash = self.snapshot.get_view().compute_statement_hash();
        Some(TrustedHash::with_state(statement_hash, checkpoint, lineage))
    }

    pub fn build_offer(&self, state_hash: Hash, lineage: &Lineage) -> Option<InitialStateOffer> {
        let checkpoint = self.checkpoint.get()?;
        (self.find_trusted_hash(lineage)?.state_hash == Some(state_hash)).then(|| {
            InitialStateOffer {
                checkpoint: checkpoint.clone(),
                lineage: lineage.clone(),
                manifest: handoff_types::encode(&self.snapshot.compute_manifest()),
            }
        })
    }
}
