//! Checks a history against the promises P1 to P5, as `docs/operators/benchmarking.md` lists them.
//!
//! The checker trusts only the genesis file and the opening balances. Its models of balances
//! and of the staking rules share no logic with the ledger. The final log passes through
//! it once, in order: memory is 16 bytes per entry beside the history and the balances.

mod balances;
mod epochs;
#[cfg(test)]
mod fixture;
mod freshness;
mod log;
mod staking;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use handoff_types::{Genesis, LogEntry};
use serde::{Deserialize, Serialize};

pub use self::balances::ModelBalances;
use crate::history::History;

/// The most violations of one promise that are listed. Further ones are only counted.
const MAX_LISTED_VIOLATIONS: u64 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    /// One validator set and one group key per epoch.
    P1,
    /// An acknowledged transaction is in the log, once, at its position and with its outcome.
    P2,
    /// Each epoch follows a valid transcript and a handoff signed by the previous key.
    P3,
    /// Stake changes take effect in the epoch that the freeze position determines.
    P4,
    /// No response is stale.
    P5,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub message: String,
}

#[derive(Default)]
struct Findings {
    violations: Vec<Violation>,
    counts: BTreeMap<Promise, u64>,
}

impl Findings {
    fn add_violation(&mut self, promise: Promise, message: std::fmt::Arguments) {
        let count = self.counts.entry(promise).or_default();
        *count += 1;
        if *count <= MAX_LISTED_VIOLATIONS {
            self.violations.push(Violation { promise, message: message.to_string() });
        }
    }

    fn into_violations(mut self) -> Vec<Violation> {
        for (promise, count) in self.counts {
            if count > MAX_LISTED_VIOLATIONS {
                let message = format!("{} more violations", count - MAX_LISTED_VIOLATIONS);
                self.violations.push(Violation { promise, message });
            }
        }
        self.violations
    }
}

/// Records a violation of a promise unless a condition holds.
macro_rules! require {
    ($findings:expr, $promise:ident, $condition:expr, $($message:tt)+) => {
        match $condition {
            true => {}
            false => $findings.add_violation($crate::check::Promise::$promise, format_args!($($message)+)),
        }
    };
}
use require;

/// Checks only the real-time order of `history`, which needs neither the log nor the epochs.
pub fn check_real_time_order(history: &History) -> Vec<Violation> {
    let mut findings = Findings::default();
    freshness::check_freshness(history, &mut findings);
    findings.into_violations()
}

pub struct Checker<'a> {
    findings: Findings,
    log: log::LogChecker<'a>,
    staking: staking::StakingChecker<'a>,
}

impl<'a> Checker<'a> {
    /// Runs the checks that need no log.
    pub fn new(genesis: &'a Genesis, balances: ModelBalances, history: &'a History) -> Self {
        let mut findings = Findings::default();
        epochs::check_epochs(genesis, history, &mut findings);
        for response in &history.wrong_responses {
            findings.add_violation(Promise::P5, format_args!("{response}"));
        }
        freshness::check_freshness(history, &mut findings);
        Self {
            findings,
            log: log::LogChecker::new(genesis, balances, history),
            staking: staking::StakingChecker::new(genesis, history),
        }
    }

    /// `entries` continue the final log, which starts at position 0.
    pub fn check_entries(&mut self, entries: &[LogEntry]) {
        for (entry, hashes) in entries.iter().zip(self.log.compute_hashes(entries)) {
            let fees = self.staking.check_entry(entry, &mut self.findings);
            self.log.check_entry(entry, hashes, fees, &mut self.findings);
        }
    }

    pub fn finish_check(mut self) -> Vec<Violation> {
        self.staking.check_frozen_sets(self.log.get_size(), &mut self.findings);
        self.log.finish_check(&mut self.findings);
        self.findings.into_violations()
    }
}
