//! Long outages on a chain with `max_inactive_epochs`, beside the campaign's other faults.
//!
//! A suspension of an honest validator raises the faulty validators' share of the stake. A run ends
//! without the liveness check if the next freezes could raise that share to 1/3.

use std::collections::BTreeSet;
use std::time::Duration;

use handoff_types::{AccountId, Epoch, Parameters, Randomness};

use super::{Campaign, FAULT_KIND_COUNT, TWO_REGIONS, sample_config};
use crate::decisions::Decision;
use crate::sampler::Sampler;
use crate::staking::collect_stakes;
use crate::violation::require;
use crate::{Fault, NodeIndex, Regions, Report, Simulation, StakeChange, Violation};

/// The seeds with this remainder run suspensions.
const SEED_REMAINDER: u64 = 12;
const SEED_PERIOD: u64 = 16;
const LAST_EPOCH: Epoch = Epoch(5);
const MAX_RUN_DURATION: Duration = Duration::from_secs(60);
const MEAN_GAP: Duration = Duration::from_millis(500);

/// Runs the suspensions of `seed`, if it has them, and adds the run to `report`.
pub(super) fn run_suspensions(seed: u64, report: &mut Report) -> Result<(), Violation> {
    if seed % SEED_PERIOD != SEED_REMAINDER {
        return Ok(());
    }
    let mut randomness = Randomness::from_seed(!seed).fork();
    let validator_count = randomness.sample_choice([4, 5, 7, 7]);
    let mut config = sample_config(seed, Some(validator_count), &mut randomness);
    // Across regions, the validators report 2 s and 4 s into an epoch, and one leader must get a quorum.
    config.chain.epoch_duration_ms = 5500;
    config.chain.leader_term_rounds = Parameters::default().leader_term_rounds;
    config.chain.block_interval_ms = 125;
    config.regions = Some(match randomness.sample_chance(50) {
        true => Regions::load_benchmark(),
        false => TWO_REGIONS.parse().expect("the matrix is valid"),
    });
    config.max_inactive_epochs = randomness.sample_choice([2, 2, 2, 3]);
    config.request_interval = Duration::from_millis(300);
    tracing::info!(?config, "starting suspensions");
    let (simulation, decision) = (Simulation::new(config)?, Decision::default());
    let mut campaign = Campaign { simulation, randomness, change: None, decision };
    campaign.run_outages().map_err(|violation| Violation {
        description: format!("suspensions: {}", violation.description),
        ..violation
    })?;
    let own_report = campaign.simulation.get_report();
    let names = ["resumptions", "suspensions beyond the fault budget"];
    report.counts.extend(own_report.counts.into_iter().filter(|(name, _)| names.contains(name)));
    report.counts.insert("suspensions", campaign.iter_suspended_accounts().count() as u64);
    report.simulated_time += own_report.simulated_time;
    report.trace_hash ^= own_report.trace_hash;
    Ok(())
}

impl Campaign {
    fn iter_suspended_accounts(&self) -> impl Iterator<Item = &AccountId> {
        self.simulation.get_model().epochs.iter().flat_map(|record| &record.suspended_accounts)
    }

    /// Whether the faulty stake stays below 1/3 even if every inactive honest validator is suspended.
    fn is_budget_kept(&self) -> bool {
        let (simulation, model) = (&self.simulation, self.simulation.get_model());
        let mut stakes = collect_stakes(model.staking.get_pending_members().values());
        for node in
            (0..simulation.get_node_count()).filter(|node| !simulation.nodes[*node].is_faulty())
        {
            let account = simulation.get_account(node);
            if model.inactivity.inactive_epochs.contains_key(&account) {
                stakes.remove(&account);
            }
        }
        self.can_be_faulty(&[]) && simulation.is_within_budget(&stakes, &[])
    }

    fn run_outages(&mut self) -> Result<(), Violation> {
        if self.randomness.sample_chance(40) {
            self.add_byzantine_nodes()?;
        }
        let mut kinds: Vec<_> = (0..FAULT_KIND_COUNT).collect();
        let kind_percent = self.randomness.sample_choice([0, 10, 25]);
        kinds.retain(|_| self.randomness.sample_chance(kind_percent));
        let change_percent = self.randomness.sample_choice([0, 10, 30]);
        let mut absent_accounts = BTreeSet::new();
        self.wait_for_blocks(1)?;
        while self.simulation.now < MAX_RUN_DURATION
            && self.simulation.get_model().get_epoch() < LAST_EPOCH
            && self.is_budget_kept()
        {
            if absent_accounts.is_empty() || self.randomness.sample_chance(5) {
                let node = self.start_outage()?;
                absent_accounts.insert(self.simulation.get_account(node));
            }
            if let Some(kind) = self.randomness.sample_item(&kinds)
                && self.randomness.sample_chance(30)
            {
                self.inject_fault(kind)?;
            }
            if self.randomness.sample_chance(change_percent) {
                self.change_membership()?;
            }
            if self.randomness.sample_chance(15) {
                self.resume_validator()?;
            }
            self.wait_for_moment(MEAN_GAP)?;
        }
        if !self.is_budget_kept() {
            self.simulation.count_event("suspensions beyond the fault budget");
            return Ok(());
        }
        self.simulation.finish()?;
        // A resumption or a rotation can name a node that has been removed or has yet to recover.
        if kinds.is_empty() && change_percent == 0 {
            let honest_nodes = self.simulation.list_honest_nodes().into_iter();
            for account in honest_nodes.map(|node| self.simulation.get_account(node)) {
                require!(
                    absent_accounts.contains(&account)
                        || self.iter_suspended_accounts().all(|other| *other != account),
                    StakeChanges,
                    "validator {account} was suspended without a fault"
                );
            }
        }
        Ok(())
    }

    /// Makes a random node unreachable for up to four epochs, and returns it.
    fn start_outage(&mut self) -> Result<NodeIndex, Violation> {
        let mut nodes: Vec<_> = (0..self.simulation.get_node_count()).collect();
        nodes.retain(|node| !self.simulation.nodes[*node].is_removed);
        let node = nodes[self.randomness.sample_index(nodes.len())];
        let partition = Fault::Partition { is_silent: false, is_one_way: false };
        let fault =
            self.randomness.sample_choice([Fault::Kill, Fault::PowerLoss, Fault::Pause, partition]);
        let duration =
            Duration::from_secs(10) + self.randomness.sample_duration(Duration::from_secs(15));
        self.simulation.inject_fault(&[node], fault, duration).map(|()| node)
    }

    /// Resumes a suspended validator whose node may still be down, unless that exceeds the fault budget.
    fn resume_validator(&mut self) -> Result<(), Violation> {
        let (simulation, model) = (&self.simulation, self.simulation.get_model());
        let mut nodes: Vec<_> = (0..simulation.get_node_count()).collect();
        nodes.retain(|node| {
            !simulation.nodes[*node].is_removed
                && model
                    .staking
                    .get_suspended_members()
                    .contains_key(&simulation.get_account(*node))
        });
        let Some(node) = self.randomness.sample_item(&nodes) else { return Ok(()) };
        let member = &model.staking.get_suspended_members()[&simulation.get_account(node)];
        let stakes = collect_stakes(model.staking.get_pending_members().values().chain([member]));
        if !self.has_uncommitted_change() && simulation.is_within_budget(&stakes, &[]) {
            self.change =
                Some((self.simulation.change_stake(StakeChange::Resume { node })?, stakes));
        }
        Ok(())
    }
}
