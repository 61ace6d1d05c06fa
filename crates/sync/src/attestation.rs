//! Authenticating a state of the operator's trusted epoch while that epoch has no signed checkpoint.
//!
//! A chain can stop just after a handoff, and need a node of an earlier epoch for both its quorum and
//! its first checkpoint. The trusted statement names the new set. If members with at least 1/3 of its
//! stake report one state over their own connections, an honest one has executed it.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_chain::{Manifest, Snapshot};
use handoff_types::{
    Checkpoint, HandoffStatement, Hash, Peer, PublicKey, ValidatorIndex, ValidatorSet,
};

use crate::Request;
use crate::requests::{Context, Requests};

/// The time between two requests to every peer, and before the first.
const QUERY_INTERVAL: Duration = Duration::from_secs(3);

/// The sender's newest state at a checkpoint height, in an epoch without a signed checkpoint.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    /// The statement that began the state's epoch, and the set that it names.
    pub statement: HandoffStatement,
    pub validators: ValidatorSet,
    pub checkpoint: Checkpoint,
    pub manifest: Manifest,
}

impl Attestation {
    /// Returns `None` in epoch 0, which no statement began.
    pub(crate) fn from_snapshot(snapshot: &Snapshot) -> Option<Self> {
        let view = snapshot.get_view();
        Some(Self {
            statement: view.summary.handoff.as_ref()?.statement.clone(),
            validators: ValidatorSet::clone(view.get_validators()),
            checkpoint: snapshot.compute_checkpoint(),
            manifest: snapshot.compute_manifest(),
        })
    }
}

/// It holds one checkpoint for each member of the trusted set, at most.
#[derive(Default)]
pub(crate) struct Attestations {
    checkpoints: BTreeMap<ValidatorIndex, Checkpoint>,
    next_query_at: Option<Duration>,
    /// The member that [`Attestations::select_block_source`] last returned.
    last_block_source: Option<ValidatorIndex>,
}

impl Attestations {
    /// Returns whether a query was due.
    pub fn query_peers(&mut self, requests: &mut Requests, context: &mut Context) -> bool {
        let now = context.now.monotonic;
        let is_due = now >= *self.next_query_at.get_or_insert(now + QUERY_INTERVAL);
        if is_due {
            self.next_query_at = Some(now + QUERY_INTERVAL);
            for peer in context.transport.list_peers() {
                requests.send_request(peer, Request::Attestation, context);
            }
        }
        is_due
    }

    /// Selects, in turn, the members of the trusted set `validators` that have reported a state.
    pub fn select_block_source(&mut self, validators: &ValidatorSet) -> Option<PublicKey> {
        let mut indices = self.checkpoints.keys().copied();
        let next_index = indices.clone().find(|index| Some(*index) > self.last_block_source);
        self.last_block_source = next_index.or(indices.next());
        let member = validators.get_members().get(usize::from(self.last_block_source?))?;
        Some(member.keys.identity_key)
    }

    /// Returns the members that report the state of `attestation`, once they authenticate it.
    pub fn add_attestation(
        &mut self,
        peer: &Peer,
        Attestation { statement, validators, checkpoint, manifest }: &Attestation,
        trusted_hash: Hash,
    ) -> Option<Vec<PublicKey>> {
        let is_valid = statement.compute_hash() == trusted_hash
            && validators.get_hash() == statement.validator_set_hash
            && (checkpoint.chain_id, checkpoint.epoch) == (statement.chain_id, statement.epoch)
            && manifest.compute_state_root() == checkpoint.state_root;
        let index = validators.find_peer(peer).filter(|_| is_valid)?;
        // The indices of another epoch belong to another set.
        self.checkpoints.retain(|_, other| other.epoch == checkpoint.epoch);
        self.checkpoints.insert(index, checkpoint.clone());
        let matches = self.checkpoints.iter().filter(|(_, other)| *other == checkpoint);
        let indices: Vec<_> = matches.map(|(index, _)| *index).collect();
        let stake = validators.sum_stake(indices.iter().copied());
        // Exactly 1/3 exceeds the Byzantine stake, and may be all that a lossless recovery plan has.
        (3 * stake >= validators.get_total_stake())
            .then(|| indices.iter().map(|index| validators[*index].keys.identity_key).collect())
    }
}
