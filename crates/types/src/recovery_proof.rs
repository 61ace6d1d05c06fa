//! The handoffs that prove a generation to a node or a signer of another history.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limited::read_list;
use crate::{Epoch, EpochKey, EpochSummary, Hash, Lineage, SignedHandoff};

/// A plan keeps at most the transcripts of its two live epochs, so the third statement after its
/// branch names its generation or a later one.
const MAX_HANDOFF_COUNT: usize = 3;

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
        while handoffs.len() < MAX_HANDOFF_COUNT {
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
