//! The lock and the abandoned term of each live epoch, and the blocks up to that lock.

use std::collections::{BTreeMap, BTreeSet};

use handoff_types::{
    Block, Certificate, ChainId, Epoch, Genesis, Hash, Lineage, Round, Term, TransactionId,
    VotingRecord,
};

use super::{NamedReport, describe_invalid};
use crate::{RecoveryError, Report};

/// A certificate of term t moves a validator to t + 1 at most, and it votes one term beyond that.
const TERM_MARGIN: u64 = 2;
/// The nodes time out each abandoned term in turn, so a false distance would stall them for hours. A
/// report may be this far beyond the terms that fit into an epoch.
const MAX_EXCESS_TERM_COUNT: u64 = 100_000;
/// A round has 32 bits for its term, and the chain needs further terms after the recovery.
const MAX_TERM: u64 = 1 << 31;

/// The reports, and their uncommitted blocks by hash.
pub(super) struct Evidence<'a> {
    chain_id: ChainId,
    reports: &'a [NamedReport],
    /// The history that the plan continues.
    lineage: &'a Lineage,
    pub blocks: BTreeMap<Hash, &'a Block>,
    /// How many terms a report may be above the lock.
    max_term_distance: u64,
}

impl<'a> Evidence<'a> {
    /// `epoch` is the newest in `reports`.
    pub fn new(
        genesis: &Genesis,
        epoch: Epoch,
        reports: &'a [NamedReport],
        lineage: &'a Lineage,
    ) -> Result<Self, RecoveryError> {
        let mut blocks = BTreeMap::new();
        for (file, report) in reports {
            for block in &report.state.blocks {
                let hash = block.header.compute_hash();
                if block.payload.compute_hash() != block.header.payload_hash {
                    return Err(describe_invalid(
                        file,
                        format!("block {hash} has a wrong payload"),
                    ));
                }
                blocks.insert(hash, block);
            }
        }
        // The lowest count applies, so that one false report cannot raise its own limit.
        let newest_reports = reports.iter().filter(|(_, report)| report.state.epoch == epoch);
        let term_count =
            newest_reports.map(|(_, report)| report.epoch_term_count).fold(u64::MAX, u64::min);
        let max_term_distance = term_count.saturating_add(MAX_EXCESS_TERM_COUNT);
        Ok(Self {
            chain_id: genesis.spec.get_chain_id(),
            reports,
            lineage,
            blocks,
            max_term_distance,
        })
    }

    pub fn list_transactions<'b>(
        &self,
        blocks: impl Iterator<Item = &'b Block>,
    ) -> BTreeSet<TransactionId> {
        let transactions = blocks.flat_map(|block| &block.payload.transactions);
        transactions.map(|transaction| transaction.body.compute_id(&self.chain_id)).collect()
    }

    /// Returns the record of `epoch` and the uncommitted blocks up to its lock. Unless `newest`
    /// has the statement of `epoch`, no certificate can be verified and the record has no lock.
    pub fn build_record(
        &self,
        epoch: Epoch,
        newest: &Report,
    ) -> Result<(VotingRecord, Vec<Block>), RecoveryError> {
        let (mut record, mut blocks) = (VotingRecord::default(), Vec::new());
        let signers = newest.find_signers(self.chain_id, epoch, self.lineage);
        for (file, report) in self.reports {
            for certificate in report.iter_certificates() {
                if let Some((domains, validators)) = &signers
                    && !report.state.is_discarded(certificate, self.lineage)
                    && certificate.get_target().epoch == epoch
                    && certificate.get_round() > record.get_lock_round()
                    && let Some(path) = self.find_path(certificate)
                {
                    let result = certificate.verify(domains, validators);
                    result.map_err(|error| describe_invalid(file, error))?;
                    (record.lock, blocks) = (Some(certificate.clone()), path);
                }
            }
        }
        let max = Term(
            record
                .get_lock_round()
                .get_term()
                .0
                .saturating_add(self.max_term_distance)
                .min(MAX_TERM),
        );
        for (file, report) in self.reports {
            let actual =
                report.state.get_highest_term(epoch).max(record.get_lock_round().get_term());
            if actual > max {
                return Err(RecoveryError::TermTooHigh { file: file.clone(), epoch, max, actual });
            }
            record.abandoned_term = record.abandoned_term.max(Term(actual.0 + TERM_MARGIN));
        }
        record.last_voted_round = record.abandoned_term.get_last_round();
        Ok((record, blocks))
    }

    /// Lists the blocks from a committed head, or from the epoch's start, to the certified block.
    fn find_path(&self, certificate: &Certificate) -> Option<Vec<Block>> {
        let is_head =
            |hash| self.reports.iter().any(|(_, report)| report.state.head.block_hash == hash);
        let (mut target, mut path) = (certificate.get_target(), Vec::new());
        while target.round > Round(0) && !is_head(target.block_hash) {
            let block = *self.blocks.get(&target.block_hash)?;
            path.push(block.clone());
            target = &block.header.parent.target;
        }
        path.reverse();
        Some(path)
    }
}
