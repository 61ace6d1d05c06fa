//! The counts of one epoch. Terms follow from the committed headers alone, and votes from what
//! this node observes. A failure that the headers cannot attribute to one leader is not counted.

use handoff_api::ChainStop;
use handoff_types::{Epoch, Header, Round, Signers, Term, ValidatorIndex};
use serde::{Deserialize, Serialize};

use crate::diagnosis::MIN_STOP_DURATION;

const MAX_STOP_COUNT: usize = 16;

/// What this node knows of a validator whose signature a certificate lacks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum VoterState {
    Voting,
    Absent,
    Unknown,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct ValidatorCounts {
    certified_count: u64,
    /// The certificates that lacked its signature while it was [`VoterState::Absent`].
    absent_count: u64,
    /// The certificates that lacked its signature while it was [`VoterState::Unknown`].
    unknown_count: u64,
    pub led_term_count: u64,
    pub failed_term_count: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct EpochRecord {
    pub epoch: Epoch,
    pub block_count: u64,
    /// Whether no block up to `last_round`, or up to the end of an ended epoch, was skipped.
    pub has_all_blocks: bool,
    pub certificate_count: u64,
    pub stops: Vec<ChainStop>,
    pub validators: Vec<ValidatorCounts>,
    pub last_height: u64,
    last_round: Round,
    /// Who proposes the child of the block of `last_round`, unless it fails.
    next_proposer: ValidatorIndex,
}

fn compute_fraction(count: u64, total_count: u64) -> Option<f64> {
    (total_count > 0).then(|| (1e4 * count as f64 / total_count as f64).round() / 1e4)
}

impl EpochRecord {
    pub(crate) fn new(epoch: Epoch, validator_count: usize, first_leader: ValidatorIndex) -> Self {
        Self {
            epoch,
            has_all_blocks: true,
            validators: vec![ValidatorCounts::default(); validator_count],
            next_proposer: first_leader,
            ..Self::default()
        }
    }

    /// Whether a record from a file can continue with a set of `validator_count` members.
    pub(crate) fn matches_set(&self, validator_count: usize) -> bool {
        self.validators.len() == validator_count
            && usize::from(self.next_proposer) < validator_count
    }

    /// `chain_time_ms` is the chain time before the block. A block is counted only once.
    pub(crate) fn add_header(&mut self, header: &Header, chain_time_ms: u64) {
        if header.round <= self.last_round {
            return;
        }
        let stop_end_ms = chain_time_ms.saturating_add(MIN_STOP_DURATION.as_millis() as u64);
        if chain_time_ms > 0 && header.timestamp_ms >= stop_end_ms {
            self.stops.drain(..self.stops.len().saturating_sub(MAX_STOP_COUNT - 1));
            let (start_timestamp_ms, end_timestamp_ms) = (chain_time_ms, header.timestamp_ms);
            self.stops.push(ChainStop { start_timestamp_ms, end_timestamp_ms });
        }
        if header.parent.target.round == self.last_round && !header.round.is_legacy() {
            self.count_terms(header);
        } else {
            self.has_all_blocks = false;
            let leadership = (self.last_round.get_term(), self.next_proposer);
            if leadership != (header.round.get_term(), header.proposer) {
                self.get_counts(header.proposer).led_term_count += 1;
            }
        }
        (self.last_round, self.last_height) = (header.round, header.height.0);
        self.next_proposer = header.get_next_proposer();
        self.block_count += 1;
    }

    /// `header` is the child of the last counted block.
    fn count_terms(&mut self, header: &Header) {
        let (term, expected_proposer) = (header.round.get_term(), self.next_proposer);
        let expected_term = self.last_round.next().get_term().max(Term::FIRST);
        let is_handover = expected_term > self.last_round.get_term();
        self.get_counts(expected_proposer).led_term_count += u64::from(is_handover);
        if (term, header.proposer) != (expected_term, expected_proposer) {
            // A leader may have handed over to a failed successor in a block that never committed.
            let is_attributable = is_handover || term <= expected_term.next();
            self.get_counts(expected_proposer).failed_term_count += u64::from(is_attributable);
            self.get_counts(header.proposer).led_term_count += 1;
        }
    }

    fn get_counts(&mut self, index: ValidatorIndex) -> &mut ValidatorCounts {
        &mut self.validators[usize::from(index)]
    }

    /// `states` has one element for each validator.
    pub(crate) fn add_certificate(&mut self, signers: &Signers, states: &[VoterState]) {
        self.certificate_count += 1;
        for ((counts, state), index) in self.validators.iter_mut().zip(states).zip(0..) {
            match state {
                _ if signers.contains(index) => counts.certified_count += 1,
                VoterState::Voting => {}
                VoterState::Absent => counts.absent_count += 1,
                VoterState::Unknown => counts.unknown_count += 1,
            }
        }
    }

    pub(crate) fn get_vote_fraction(&self, counts: &ValidatorCounts) -> Option<f64> {
        let known_count = self.certificate_count.saturating_sub(counts.unknown_count);
        compute_fraction(known_count.saturating_sub(counts.absent_count), known_count)
    }

    pub(crate) fn get_certified_fraction(&self, counts: &ValidatorCounts) -> Option<f64> {
        compute_fraction(counts.certified_count, self.certificate_count)
    }
}

#[cfg(test)]
mod tests {
    use handoff_types::{Hash, QuorumCertificate};

    use super::*;

    const LAST_INDEX: u64 = u32::MAX as u64;

    /// Each block is a term, a round index, a proposer and a next leader.
    fn build_headers(blocks: &[(u64, u64, u16, u16)]) -> Vec<Header> {
        let mut parent_round = Round(0);
        let build_header = |&(term, index, proposer, next_leader): &(u64, u64, u16, u16)| {
            let parent = QuorumCertificate::from_block(Epoch(0), parent_round, Hash::default());
            parent_round = Round(term << 32 | index);
            Header { round: parent_round, proposer, next_leader, parent, ..Header::default() }
        };
        blocks.iter().map(build_header).collect()
    }

    fn build_record<'a>(headers: impl IntoIterator<Item = &'a Header>) -> EpochRecord {
        let mut record = EpochRecord::new(Epoch(0), 3, 0);
        headers.into_iter().for_each(|header| record.add_header(header, 0));
        record
    }

    fn list_term_counts(record: &EpochRecord) -> Vec<(u64, u64)> {
        let counts = record.validators.iter();
        counts.map(|counts| (counts.led_term_count, counts.failed_term_count)).collect()
    }

    #[test]
    fn a_term_fails_only_for_the_leader_that_the_headers_name() {
        let (first, handover) = ((1, 0, 0, 0), (1, LAST_INDEX, 0, 1));
        for (name, blocks, expected) in [
            ("handover", vec![first, handover, (2, 0, 1, 1)], [(1, 0), (1, 0), (0, 0)]),
            ("takeover", vec![first, (1, 1, 2, 2), (1, 2, 2, 2)], [(1, 1), (0, 0), (1, 0)]),
            ("timeout", vec![first, (2, 0, 1, 1)], [(1, 1), (1, 0), (0, 0)]),
            ("silent first leader", vec![(2, 0, 1, 1)], [(1, 1), (1, 0), (0, 0)]),
            ("replaced successor", vec![first, handover, (2, 0, 2, 2)], [(1, 0), (1, 1), (1, 0)]),
            ("silent successor", vec![first, handover, (3, 0, 2, 2)], [(1, 0), (1, 1), (1, 0)]),
            ("uncommitted handover", vec![first, (3, 0, 2, 2)], [(1, 0), (0, 0), (1, 0)]),
        ] {
            let record = build_record(&build_headers(&blocks));
            assert_eq!(list_term_counts(&record), expected, "{name}");
            assert!(record.has_all_blocks, "{name}");
        }
    }

    #[test]
    fn skipped_and_repeated_blocks_fail_no_term() {
        let headers = build_headers(&[(1, 0, 0, 0), (1, LAST_INDEX, 0, 1), (2, 0, 1, 1)]);
        let record = build_record([0, 0, 2, 2].map(|index| &headers[index]));
        assert_eq!(list_term_counts(&record), [(1, 0), (1, 0), (0, 0)]);
        assert_eq!((record.block_count, record.has_all_blocks), (2, false));
    }

    #[test]
    fn only_an_absent_validator_loses_votes() {
        use VoterState::{Absent, Unknown, Voting};
        let mut record = EpochRecord::new(Epoch(0), 4, 0);
        record.add_certificate(&Signers::from_iter([0]), &[Absent, Voting, Absent, Unknown]);
        let compute_fractions =
            |counts| (record.get_vote_fraction(counts), record.get_certified_fraction(counts));
        let fractions: Vec<_> = record.validators.iter().map(compute_fractions).collect();
        let (all, none) = (Some(1.0), Some(0.0));
        assert_eq!(fractions, [(all, all), (all, none), (none, none), (None, none)]);
    }

    #[test]
    fn a_record_keeps_the_latest_stops() {
        let mut record = EpochRecord::new(Epoch(0), 1, 0);
        let blocks: Vec<_> = (0..40).map(|index| (1, index, 0, 0)).collect();
        for (header, index) in build_headers(&blocks).into_iter().zip(0..) {
            let timestamp_ms = 10_000 * index + 2999 + index % 2;
            record.add_header(&Header { timestamp_ms, ..header }, 10_000 * index);
        }
        let starts = record.stops.iter().map(|stop| stop.start_timestamp_ms);
        assert!(starts.eq((90_000..400_000).step_by(20_000)));
    }
}
