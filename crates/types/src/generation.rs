//! The identity of a history.
//!
//! A recovery that may discard committed blocks begins a new *generation*. Votes and handoff
//! statements name their generation, so a discarded history cannot pass for the recovered one.
//! `docs/protocol/safety.md` has the rules and their proof.

use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::limited::read_list;
use crate::limits::MAX_GENERATION_COUNT;
use crate::{Domain, Epoch, HandoffStatement, Hash, Round};

/// The history that one recovery plan begins.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Generation {
    /// Orders the generations: the higher one replaces the lower. The history from genesis has 0.
    pub number: u64,
    /// The id of the generation that this one branches from. That of generation 0 is all zeros.
    pub parent_id: Hash,
    pub plan_hash: Hash,
    pub branch_epoch: Epoch,
    /// The last rounds that the plan keeps in `branch_epoch` and in the epoch after it.
    pub branch_rounds: [Round; 2],
    /// The entries below this position are those of the parent generation.
    pub log_size: u64,
    /// Earlier keys may have signed the discarded history, so each earlier epoch freezes at once.
    pub first_trusted_epoch: Epoch,
}

impl Generation {
    pub fn compute_id(&self) -> Hash {
        Domain::Generation.hash(self)
    }

    /// Returns the first round of `epoch` that belongs to this generation, and not to an ancestor.
    pub fn find_first_round(&self, epoch: Epoch) -> Option<Round> {
        let offset = epoch.0.checked_sub(self.branch_epoch.0)?;
        let branch_round = self.branch_rounds.get(offset.min(2) as usize);
        Some(Round(branch_round.map_or(0, |round| round.0).saturating_add(1)))
    }

    /// Whether the head of another generation, in `round` of `epoch`, may be discarded. Every head in
    /// the epoch after `branch_epoch` may be, since the plan can end before the last block of that one.
    pub fn is_after_branch(&self, epoch: Epoch, round: Round) -> bool {
        (epoch, round) > (self.branch_epoch, self.branch_rounds[0])
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LineageError {
    #[error("generation {number} has the parent {actual}, expected {expected}")]
    Parent { number: u64, expected: Hash, actual: Hash },
    #[error("generation {actual} must have a higher number than its parent {parent_number}")]
    Number { parent_number: u64, actual: u64 },
    #[error("a chain can have at most {MAX_GENERATION_COUNT} generations")]
    Length,
}

/// The generations after generation 0 that lead to one history, oldest first. Each names the one
/// before it as its parent, and has a higher number.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct Lineage(Arc<Vec<Generation>>);

impl Lineage {
    pub fn get_generations(&self) -> &[Generation] {
        &self.0
    }

    /// Returns the number of the newest generation.
    pub fn get_number(&self) -> u64 {
        self.0.last().map_or(0, |generation| generation.number)
    }

    /// Returns the id of the newest generation.
    pub fn compute_id(&self) -> Hash {
        self.0.last().map(Generation::compute_id).unwrap_or_default()
    }

    pub fn get_first_trusted_epoch(&self) -> Epoch {
        self.0.last().map_or(Epoch(0), |generation| generation.first_trusted_epoch)
    }

    /// Checks that `generation` can follow the newest one.
    pub fn check_child(&self, generation: &Generation) -> Result<(), LineageError> {
        let (expected, parent_number) = (self.compute_id(), self.get_number());
        let Generation { number, parent_id, .. } = *generation;
        if parent_id != expected {
            Err(LineageError::Parent { number, expected, actual: parent_id })
        } else if number <= parent_number {
            Err(LineageError::Number { parent_number, actual: number })
        } else if self.0.len() >= MAX_GENERATION_COUNT {
            Err(LineageError::Length)
        } else {
            Ok(())
        }
    }

    pub fn append_generation(&mut self, generation: Generation) -> Result<(), LineageError> {
        self.check_child(&generation)?;
        Arc::make_mut(&mut self.0).push(generation);
        Ok(())
    }

    /// Returns the generation in which `round` of `epoch` is signed, unless that is generation 0.
    pub fn find_generation(&self, epoch: Epoch, round: Round) -> Option<&Generation> {
        let has_round = |generation: &&Generation| {
            generation.find_first_round(epoch).is_some_and(|first_round| round >= first_round)
        };
        self.0.iter().rev().find(has_round)
    }

    /// Returns the lineage that ends with generation `number`, or with the last one below it.
    pub fn truncate_to(&self, number: u64) -> Self {
        let count = self.0.partition_point(|generation| generation.number <= number);
        Self(Arc::new(self.0[..count].to_vec()))
    }

    /// Returns the generations of this lineage that `other` lacks.
    pub fn list_generations_since(&self, other: &Self) -> &[Generation] {
        let pairs = self.0.iter().zip(other.0.iter());
        &self.0[pairs.take_while(|(own, other)| own == other).count()..]
    }

    /// Whether this history may lack the head that the history of `other` has in `round` of `epoch`.
    pub fn discards_head(&self, other: &Self, epoch: Epoch, round: Round) -> bool {
        let mut differing =
            self.list_generations_since(other).iter().chain(other.list_generations_since(self));
        differing.any(|generation| generation.is_after_branch(epoch, round))
    }

    /// Returns how many log entries this history is known to share with generation `number`, or
    /// `None` if `number` is not lower than this lineage's. A generation that is no ancestor may
    /// have branched anywhere, so it is known to share none.
    pub fn find_shared_log_size(&self, number: u64) -> Option<u64> {
        let later = self.0.iter().filter(|generation| generation.number > number);
        let log_size = later.map(|generation| generation.log_size).min()?;
        Some(if self.has_generation(number) { log_size } else { 0 })
    }

    /// Whether generation `number` is the newest one or its ancestor.
    pub fn has_generation(&self, number: u64) -> bool {
        number == 0 || self.0.iter().any(|known| known.number == number)
    }

    /// Returns the `transcript_hash` field of a statement that this history creates.
    pub fn commit_to_transcript(&self, transcript_hash: Hash) -> Hash {
        self.0.last().map_or(transcript_hash, |generation| {
            GenerationPreimage { transcript_hash, generation: generation.clone() }.compute_hash()
        })
    }

    /// Returns the preimage of `statement`, whose transcript has `transcript_hash`, unless it is a
    /// statement of generation 0.
    pub fn find_preimage(
        &self,
        statement: &HandoffStatement,
        transcript_hash: Hash,
    ) -> Option<GenerationPreimage> {
        self.iter_preimages(transcript_hash).find(|preimage| preimage.matches_statement(statement))
    }

    /// Whether `commitment` is the `transcript_hash` field for that transcript in a generation after 0.
    pub fn is_transcript_commitment(&self, commitment: Hash, transcript_hash: Hash) -> bool {
        self.iter_preimages(transcript_hash).any(|preimage| preimage.compute_hash() == commitment)
    }

    fn iter_preimages(&self, transcript_hash: Hash) -> impl Iterator<Item = GenerationPreimage> {
        let generations = self.0.iter().rev().cloned();
        generations.map(move |generation| GenerationPreimage { transcript_hash, generation })
    }
}

impl TryFrom<Vec<Generation>> for Lineage {
    type Error = LineageError;

    fn try_from(generations: Vec<Generation>) -> Result<Self, LineageError> {
        let mut lineage = Self::default();
        generations.into_iter().try_for_each(|generation| lineage.append_generation(generation))?;
        Ok(lineage)
    }
}

impl BorshDeserialize for Lineage {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Self::try_from(read_list::<Generation, MAX_GENERATION_COUNT>(reader)?)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}

/// What the `transcript_hash` field of a statement hashes in every generation after 0.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct GenerationPreimage {
    /// The hash of the DKG transcript.
    pub transcript_hash: Hash,
    pub generation: Generation,
}

impl GenerationPreimage {
    pub fn compute_hash(&self) -> Hash {
        Domain::GenerationTranscript.hash(&(self.transcript_hash, self.generation.compute_id()))
    }

    pub fn matches_statement(&self, statement: &HandoffStatement) -> bool {
        self.compute_hash() == statement.transcript_hash
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    fn extend_lineage(parent: &Lineage, number: u64, epoch: u64, log_size: u64) -> Lineage {
        let generation = Generation {
            number,
            parent_id: parent.compute_id(),
            plan_hash: Hash([number as u8; 32]),
            branch_epoch: Epoch(epoch),
            branch_rounds: [Round(50), Round(0)],
            log_size,
            first_trusted_epoch: Epoch(epoch + 1),
        };
        let mut lineage = parent.clone();
        lineage.append_generation(generation).expect("the generation follows its parent");
        lineage
    }

    #[test]
    fn a_lineage_discards_the_blocks_after_the_earliest_branch_of_either_side() {
        let origin = Lineage::default();
        let first = extend_lineage(&origin, 10, 3, 100);
        let (second, sibling) =
            (extend_lineage(&first, 20, 8, 900), extend_lineage(&origin, 15, 1, 7));
        for (other, epoch, round, expected) in [
            (&origin, 2, 999, false),
            (&origin, 3, 50, false),
            (&origin, 3, 51, true),
            (&origin, 4, 0, true),
            (&first, 8, 50, false),
            (&first, 8, 51, true),
            (&sibling, 1, 50, false),
            (&sibling, 1, 51, true),
            (&second, 99, 1, false),
        ] {
            let actual = second.discards_head(other, Epoch(epoch), Round(round));
            assert_eq!(actual, expected, "generation {}, {epoch}, {round}", other.get_number());
        }
    }

    #[test]
    fn the_shared_log_ends_at_the_earliest_later_branch() {
        let lineage = extend_lineage(&extend_lineage(&Lineage::default(), 10, 3, 100), 20, 8, 900);
        let actual = [0, 10, 15, 20, 21].map(|number| lineage.find_shared_log_size(number));
        assert_eq!(actual, [Some(100), Some(900), Some(0), None, None]);
    }

    #[test]
    fn decoding_refuses_a_wrong_parent_or_a_number_that_does_not_rise() {
        let lineage = extend_lineage(&extend_lineage(&Lineage::default(), 10, 3, 100), 20, 8, 900);
        assert_eq!(decode(&encode(&lineage)), Ok(lineage.clone()));
        let [first, second] = lineage.get_generations() else { panic!("expected two generations") };
        for generations in [
            vec![second.clone()],
            vec![first.clone(), Generation { number: 10, ..second.clone() }],
            vec![Generation { number: 0, ..first.clone() }],
        ] {
            assert!(decode::<Lineage>(&encode(&generations)).is_err());
        }
    }
}
