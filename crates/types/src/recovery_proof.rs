//! The handoffs that prove a generation to a node or a signer of another history.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limited::read_list;
use crate::{Epoch, EpochKey, EpochSummary, Hash, Lineage, SignedHandoff};

/// A plan keeps at most the transcripts of its two live epochs, so the third statement after its
/// branch names its generation or a later one.
const MAX_BRANCH_HANDOFF_COUNT: usize = 3;
/// With the default parameters, this many handoffs span more than a trusting period.
const MAX_HANDOFF_COUNT: usize = 256;

/// The key that signs the first handoff precedes the branch, so both histories have it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RecoveryProof {
    /// The handoffs from the branch to the first that names a generation which the recipient lacks.
    #[borsh(deserialize_with = "read_list::<_, MAX_HANDOFF_COUNT>")]
    pub handoffs: Vec<SignedHandoff>,
    /// The hash of the transcript of the last of `handoffs`.
    pub transcript_hash: Hash,
}

impl RecoveryProof {
    /// Returns the proof for a recipient in generation `recipient_number`, once the history of
    /// `lineage` and `find_summary` has one.
    pub fn build(
        lineage: &Lineage,
        recipient_number: u64,
        find_summary: impl Fn(Epoch) -> Option<EpochSummary>,
    ) -> Option<Self> {
        let newer =
            lineage.get_generations().iter().filter(|newer| newer.number > recipient_number);
        let mut epoch = newer.map(|generation| generation.branch_epoch).min()?;
        let mut handoffs = Vec::new();
        while handoffs.len() < MAX_BRANCH_HANDOFF_COUNT {
            epoch = epoch.next();
            let summary = find_summary(epoch)?;
            let preimage = summary.find_preimage(lineage);
            handoffs.extend(summary.handoff);
            if preimage.is_some_and(|preimage| preimage.generation.number > recipient_number) {
                return Some(Self { handoffs, transcript_hash: summary.transcript_hash });
            }
        }
        None
    }

    /// Prepends as many earlier handoffs as fit, for a recipient that may have left this history
    /// before the branch.
    pub fn prepend_handoffs(&mut self, find_summary: impl Fn(Epoch) -> Option<EpochSummary>) {
        let Some(Epoch(last_epoch)) = self.find_signing_epoch() else { return };
        let epochs = (1..=last_epoch).rev().take(MAX_HANDOFF_COUNT - self.handoffs.len());
        let earlier = Vec::from_iter(epochs.map_while(|epoch| find_summary(Epoch(epoch))?.handoff));
        self.handoffs.splice(..0, earlier.into_iter().rev());
    }

    /// Returns the proof from the first handoff for which `is_known` is false.
    pub fn skip_known_handoffs(&self, is_known: impl Fn(&SignedHandoff) -> bool) -> Self {
        let handoffs = self.handoffs.iter().skip_while(|handoff| is_known(handoff));
        Self { handoffs: handoffs.cloned().collect(), transcript_hash: self.transcript_hash }
    }

    /// Returns the epoch whose key signs the first handoff.
    pub fn find_signing_epoch(&self) -> Option<Epoch> {
        self.handoffs.first()?.statement.epoch.0.checked_sub(1).map(Epoch)
    }

    /// Returns the part of `lineage` that this proves. `key` is that of the signing epoch, and must be
    /// within its trusting period.
    pub fn verify(&self, lineage: &Lineage, mut key: EpochKey) -> Option<Lineage> {
        let preimage =
            lineage.find_preimage(&self.handoffs.last()?.statement, self.transcript_hash)?;
        for SignedHandoff { statement, signature } in &self.handoffs {
            (statement.epoch == key.epoch.next()).then_some(())?;
            key.verify(&statement.encode_message(), signature).ok()?;
            (key.epoch, key.group_key) = (statement.epoch, statement.group_key);
        }
        Some(lineage.truncate_to(preimage.generation.number))
    }
}
