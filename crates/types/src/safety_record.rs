//! What a validator must remember across restarts so that it never contradicts itself.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{Hash, PublicKey};

use crate::{Certificate, Epoch, Height, Round, Term};

/// What a validator has promised in one epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VotingRecord {
    /// The validator casts no prepare vote up to and including this round.
    pub last_voted_round: Round,
    /// The block of that round.
    pub last_voted_hash: Hash,
    /// The validator casts no vote of either kind up to and including this term.
    pub abandoned_term: Term,
    /// No timeout reports a lower certificate.
    pub lock: Option<Certificate>,
}

impl VotingRecord {
    pub fn get_lock_round(&self) -> Round {
        self.lock.as_ref().map_or(Round(0), Certificate::get_round)
    }
}

/// The voting records of the two epochs that may be live at once.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SafetyRecord {
    /// The validator signs nothing for an earlier epoch.
    pub first_epoch: Epoch,
    /// The records of `first_epoch` and of the epoch after it.
    pub epochs: [VotingRecord; 2],
    /// The identities of the keys whose every signature this record covers. Any other key needs a
    /// committed nonce. It is `None` until the first start binds the record to the key file.
    pub covered_keys: Option<Vec<PublicKey>>,
}

impl SafetyRecord {
    /// Makes a record that is not yet bound to a key file cover `identities`.
    pub fn bind_keys(&mut self, identities: impl IntoIterator<Item = PublicKey>) {
        self.covered_keys.get_or_insert_with(|| identities.into_iter().collect());
    }

    /// Covers those of `held_keys` that `is_generated` shows never to have signed with another record.
    /// A record that covers none of `held_keys` is lost or old, and stays so. Returns whether it changed.
    pub fn cover_generated_keys(
        &mut self,
        held_keys: &[PublicKey],
        is_generated: impl Fn(&PublicKey) -> bool,
    ) -> bool {
        let Some(covered_keys) = &mut self.covered_keys else { return false };
        let previous_count = covered_keys.len();
        let is_intact = held_keys.iter().any(|key| covered_keys.contains(key));
        for key in held_keys {
            if is_intact && is_generated(key) && !covered_keys.contains(key) {
                covered_keys.push(*key);
            }
        }
        covered_keys.len() > previous_count
    }

    /// Returns `None` for an epoch below `first_epoch`, and an empty record for a future one.
    pub fn get_voting_record(&self, epoch: Epoch) -> Option<&VotingRecord> {
        const EMPTY: &VotingRecord = &VotingRecord {
            last_voted_round: Round(0),
            last_voted_hash: Hash([0; 32]),
            abandoned_term: Term(0),
            lock: None,
        };
        let offset = epoch.0.checked_sub(self.first_epoch.0)?;
        Some(self.epochs.get(offset.min(2) as usize).unwrap_or(EMPTY))
    }

    /// Forgets every epoch that cannot be live beside `epoch`, which must not be below `first_epoch`.
    pub fn get_voting_record_mut(&mut self, epoch: Epoch) -> &mut VotingRecord {
        self.forget_epochs_before(Epoch(epoch.0.saturating_sub(1)));
        &mut self.epochs[(epoch.0 - self.first_epoch.0) as usize]
    }

    pub fn forget_epochs_before(&mut self, epoch: Epoch) {
        if let Some(record) = self.get_voting_record(epoch).filter(|_| epoch > self.first_epoch) {
            self.epochs = [record.clone(), VotingRecord::default()];
            self.first_epoch = epoch;
        }
    }

    /// Makes this record keep the promises of `other` too. Both are of one generation.
    pub fn merge_promises(&mut self, other: &Self) {
        self.forget_epochs_before(other.first_epoch);
        for (own, epoch) in self.epochs.iter_mut().zip([self.first_epoch, self.first_epoch.next()])
        {
            let other = other.get_voting_record(epoch).expect("no earlier epoch is left");
            if other.last_voted_round > own.last_voted_round {
                (own.last_voted_round, own.last_voted_hash) =
                    (other.last_voted_round, other.last_voted_hash);
            }
            own.abandoned_term = own.abandoned_term.max(other.abandoned_term);
            if other.get_lock_round() > own.get_lock_round() {
                own.lock.clone_from(&other.lock);
            }
        }
    }

    /// Returns a value that never decreases while the record is in use.
    pub fn get_progress(&self) -> (Epoch, Round) {
        let get_round = |record: &VotingRecord| {
            let abandoned = (record.abandoned_term.0 > 0).then_some(record.abandoned_term);
            let abandoned_round = abandoned.map_or(Round(0), Term::get_last_round);
            record.last_voted_round.max(record.get_lock_round()).max(abandoned_round)
        };
        match get_round(&self.epochs[1]) {
            Round(0) => (self.first_epoch, get_round(&self.epochs[0])),
            round => (self.first_epoch.next(), round),
        }
    }
}

/// How far threshold signatures show the chain to have advanced. A validator's record may be old,
/// so it does not resume from it before it has reached this point.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ResumeFloor {
    /// The newest epoch whose key has endorsed a successor.
    pub epoch: Epoch,
    /// The height of the highest signed checkpoint.
    pub height: Height,
    /// The signed statements from this node's epoch up to the floor. Only the journal's copy has them.
    pub encoded_proof: Vec<u8>,
}
