//! The comparison of the handoff that activates a protocol version with the ordinary ones.

use handoff_devnet::convert_to_ms;
use handoff_types::{Epoch, ProtocolVersion};
use serde::Serialize;

use crate::latency::compute_window;
use crate::report::HandoffReport;

#[derive(Debug, PartialEq, Serialize)]
pub struct ActivationReport {
    pub protocol_version: ProtocolVersion,
    /// The epoch that the activating handoff ends.
    pub epoch: Epoch,
    /// Whether a fault or a restart overlaps that handoff, which then is not comparable.
    pub has_faults: bool,
    /// The other handoffs that no fault and no restart overlaps.
    pub ordinary_epochs: Vec<Epoch>,
    pub p99: Comparison,
    pub commit_gap: Comparison,
}

#[derive(Debug, PartialEq, Serialize)]
pub struct Comparison {
    pub activating_ms: Option<f64>,
    pub ordinary_median_ms: Option<f64>,
    pub ratio: Option<f64>,
}

impl Comparison {
    fn new(
        activating: &HandoffReport,
        ordinary: &[&HandoffReport],
        get_ms: fn(&HandoffReport) -> Option<f64>,
    ) -> Self {
        let mut values: Vec<_> = ordinary.iter().copied().filter_map(get_ms).collect();
        values.sort_by(f64::total_cmp);
        let middle =
            values.get(values.len().saturating_sub(1) / 2).zip(values.get(values.len() / 2));
        let (activating_ms, median) =
            (get_ms(activating), middle.map(|(low, high)| low.midpoint(*high)));
        let ratio = activating_ms.zip(median).map(|(value, median)| value / median);
        Self { activating_ms, ordinary_median_ms: median, ratio }
    }
}

impl std::fmt::Display for Comparison {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match (self.activating_ms, self.ordinary_median_ms.zip(self.ratio)) {
            (Some(value), Some((median, ratio))) => {
                write!(formatter, "{value:.0} ms, {ratio:.2} times the ordinary {median:.0} ms")
            }
            (Some(value), None) => write!(formatter, "{value:.0} ms"),
            (None, _) => write!(formatter, "none"),
        }
    }
}

impl ActivationReport {
    /// `first_epoch` is the first with `protocol_version`. `faults_ms` has each fault's start and end.
    pub fn new(
        (first_epoch, protocol_version): (Epoch, ProtocolVersion),
        handoffs: &[HandoffReport],
        faults_ms: &[(f64, f64)],
    ) -> Option<Self> {
        let has_faults = |handoff: &HandoffReport| {
            let [freeze, switch] = [0.0, handoff.switch_ms].map(|offset_ms| {
                compute_window((1000.0 * (handoff.freeze_time_ms + offset_ms)) as u64)
            });
            let (start_ms, end_ms) = (convert_to_ms(freeze.start), convert_to_ms(switch.end));
            faults_ms.iter().any(|fault_ms| fault_ms.0 < end_ms && start_ms < fault_ms.1)
        };
        let (activating, mut ordinary): (Vec<_>, Vec<_>) =
            handoffs.iter().partition(|handoff| handoff.epoch.next() == first_epoch);
        ordinary.retain(|handoff| !has_faults(handoff));
        let activating = *activating.first()?;
        Some(Self {
            protocol_version,
            epoch: activating.epoch,
            has_faults: has_faults(activating),
            ordinary_epochs: ordinary.iter().map(|handoff| handoff.epoch).collect(),
            p99: Comparison::new(activating, &ordinary, |handoff| handoff.p99_ms),
            commit_gap: Comparison::new(activating, &ordinary, |handoff| {
                Some(handoff.longest_gap?.duration_ms)
            }),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_handoff_during_the_restarts_is_not_ordinary() {
        let build_handoff = |(p99_ms, epoch)| HandoffReport {
            epoch: Epoch(epoch),
            freeze_time_ms: 10_000.0 * (epoch + 1) as f64,
            switch_ms: 500.0,
            p99_ms: Some(p99_ms),
            ..HandoffReport::default()
        };
        let handoffs: Vec<_> =
            [90.0, 900.0, 120.0, 110.0].into_iter().zip(0..).map(build_handoff).collect();
        let activation = (Epoch(3), ProtocolVersion(6));
        let report = ActivationReport::new(activation, &handoffs, &[(13_000.0, 19_500.0)]).unwrap();
        assert_eq!((report.epoch, report.has_faults), (Epoch(2), false));
        assert_eq!(report.ordinary_epochs, [Epoch(0), Epoch(3)]);
        assert_eq!(report.p99.to_string(), "120 ms, 1.20 times the ordinary 100 ms");
    }
}
