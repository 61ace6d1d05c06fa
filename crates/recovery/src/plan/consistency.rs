//! The checks that all reports describe one history of one chain.

use std::collections::BTreeMap;
use std::ops::Range;

use handoff_types::{Block, Hash, Height, Round, VersionRange, VotingRecord};

use super::NamedReport;
use crate::report::REPORT_FORMAT_VERSION;
use crate::{RecoveryError, Report};

/// Checks that the reports are of different nodes of one chain.
pub(super) fn check_identities(
    expected: Hash,
    reports: &[NamedReport],
) -> Result<(), RecoveryError> {
    let mut files_by_key = BTreeMap::new();
    for (name, report) in reports {
        let file = name.clone();
        if report.format_version != REPORT_FORMAT_VERSION {
            let (expected, actual) = (REPORT_FORMAT_VERSION, report.format_version);
            return Err(RecoveryError::Version { file, expected, actual });
        }
        if let Err(cause) = VersionRange::SUPPORTED.check_implemented(report.get_protocol_version())
        {
            return Err(RecoveryError::ProtocolVersion { file, cause });
        }
        if report.genesis_hash != expected {
            return Err(RecoveryError::Genesis { file, expected, actual: report.genesis_hash });
        }
        if let Some(other) =
            report.identity_keys.iter().find_map(|key| files_by_key.insert(key, name))
        {
            return Err(RecoveryError::DuplicateKey { file, other_file: other.clone() });
        }
    }
    Ok(())
}

/// Checks that no report contradicts the head of a lower one.
pub(super) fn check_heads(reports: &[NamedReport]) -> Result<(), RecoveryError> {
    for (file, report) in reports {
        let height = report.get_height();
        let mut later_reports = reports.iter().filter(|(_, other)| other.get_height() >= height);
        if let Some((other_file, _)) = later_reports.find(|(_, later)| report.is_fork_of(later)) {
            let (file, other_file) = (file.clone(), other_file.clone());
            return Err(RecoveryError::Fork { file, other_file, height });
        }
    }
    Ok(())
}

/// Returns the entries of `report` that no report at the plan's `height` proves to be in its log. Each
/// handoff signs the log before it, and [`check_heads`] has compared the handoffs.
pub(super) fn find_unproven_positions<'a>(
    report: &Report,
    reports: impl IntoIterator<Item = &'a Report>,
    height: Height,
) -> Option<Range<u64>> {
    let mut highest_reports = reports.into_iter().filter(|other| other.get_height() == height);
    let last_handoff = report.state.handoffs.last();
    let signed_size = last_handoff.map_or(0, |handoff| handoff.statement.log_size);
    Some(signed_size..report.state.log_size).filter(|positions| {
        !positions.is_empty() && !highest_reports.any(|other| report.is_proven_by(other))
    })
}

/// Checks that the lock of `record`, which `blocks` connect to some reported head or to the epoch's
/// start, extends the head of `newest`.
pub(super) fn check_lock(
    record: &VotingRecord,
    blocks: &[Block],
    (file, newest): &NamedReport,
    reports: &[NamedReport],
) -> Result<(), RecoveryError> {
    let Some(lock) = &record.lock else { return Ok(()) };
    let (target, head) = (lock.get_target(), newest.state.head);
    let first_block = blocks.first().filter(|block| block.header.epoch == target.epoch);
    let base_hash = first_block.map_or(target.block_hash, |block| block.header.get_parent_hash());
    if head.round == Round(0) || base_hash == head.block_hash {
        return Ok(());
    }
    let (other_file, _) = (reports.iter())
        .find(|(_, report)| report.iter_certificates().any(|certificate| certificate == lock))
        .expect("the lock is from a report");
    let (file, other_file) = (file.clone(), other_file.clone());
    Err(RecoveryError::Fork { file, other_file, height: head.height })
}
