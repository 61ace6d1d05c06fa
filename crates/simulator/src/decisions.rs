//! Withdrawals and votes: the reference model's tally, and the requests that clients send.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use handoff_types::{
    AccountId, Action, Amount, Epoch, ParameterChanges, Parameters, Proposal, Randomness,
    TransactionId, ValidatorSet, decode, encode,
};

use crate::sampler::Sampler;
use crate::staking::{Stakes, collect_stakes};
use crate::{Content, NodeIndex, Simulation, Stage, Verdict, Violation};

const MAX_FREEZE_WAIT: Duration = Duration::from_secs(2);

/// No run lasts until a vote expires, or has more open votes than an owner may have.
#[derive(Default)]
pub(crate) struct Tally {
    /// The keys are encoded proposals.
    voters: BTreeMap<Vec<u8>, BTreeSet<AccountId>>,
}

impl Tally {
    /// Returns whether the vote of `owner` passes `proposal` in `validators`.
    pub fn add_vote(
        &mut self,
        owner: AccountId,
        proposal: &Proposal,
        validators: &ValidatorSet,
    ) -> bool {
        for voters in self.voters.values_mut() {
            voters.retain(|voter| validators.find_account(voter).is_some());
        }
        let voters = self.voters.entry(encode(proposal)).or_default();
        voters.insert(owner);
        let stake =
            validators.sum_stake(voters.iter().filter_map(|voter| validators.find_account(voter)));
        let has_passed = 3 * stake > 2 * validators.get_total_stake();
        if has_passed {
            voters.clear();
        }
        has_passed
    }

    pub fn remove_emergency_votes(&mut self, owner: &AccountId) {
        for (proposal, voters) in &mut self.voters {
            if decode::<Proposal>(proposal).is_ok_and(|proposal| proposal.is_emergency()) {
                voters.remove(owner);
            }
        }
    }

    /// Returns whether `owner` had voted for `proposal`.
    pub fn remove_vote(&mut self, owner: &AccountId, proposal: &Proposal) -> bool {
        self.voters.get_mut(&encode(proposal)).is_some_and(|voters| voters.remove(owner))
    }
}

/// Transactions in flight, and the sets that result if they succeed.
#[derive(Default)]
pub(crate) struct Decision {
    pub ids: Vec<TransactionId>,
    pub sets: Vec<Stakes>,
}

impl Simulation {
    /// Submits the vote of each current validator until it commits.
    pub fn submit_votes(&mut self, proposal: &Proposal) -> Vec<TransactionId> {
        let validators = self.get_model().get_current().validators.clone();
        let mut owners: Vec<_> = (0..self.get_next_owner()).collect();
        owners.retain(|owner| validators.find_account(&self.chain.get_account(*owner)).is_some());
        let vote = Action::Vote { proposal: proposal.clone().into() };
        owners.into_iter().map(|owner| self.submit_validator_action(owner, vote.clone())).collect()
    }

    /// In every second epoch, the owners also vote to freeze at once, which races with `proposal`.
    fn submit_urgent_votes(&mut self, proposal: &Proposal) -> Vec<TransactionId> {
        let (mut ids, epoch) = (self.submit_votes(proposal), self.get_model().get_epoch());
        if epoch.0.is_multiple_of(2) {
            self.count_event("requests to freeze now");
            ids.extend(self.submit_votes(&Proposal::FreezeNow { epoch }));
        }
        ids
    }

    /// Asks to drop `node` from the frozen set, by its owner's withdrawal or by a vote.
    pub fn request_drop(&mut self, node: NodeIndex, is_withdrawal: bool) -> Vec<TransactionId> {
        self.count_event("requests to drop a member");
        let epoch = self.get_model().get_epoch().next();
        if is_withdrawal {
            return vec![self.submit_action(self.nodes[node].owner, Action::Withdraw { epoch })];
        }
        self.submit_votes(&Proposal::Drop { epoch, accounts: vec![self.get_account(node)] })
    }

    /// Withholds all dealings until the current handoff is late, and then releases the DKG. It
    /// replaces the filter.
    pub fn delay_handoff(&mut self, timeout: Duration) -> Result<(), Violation> {
        self.set_filter(|packet| match packet.content {
            Content::Keys(handoff_dkg::Message::Dealing { .. }) => Verdict::Drop,
            _ => Verdict::Deliver,
        });
        self.run_while(timeout, |simulation| !simulation.get_model().is_handoff_late())?;
        self.set_filter(|_| Verdict::Deliver);
        Ok(())
    }

    /// Starts a random decision that keeps the faulty stake below 1/3 in every set.
    pub(crate) fn start_random_decision(
        &mut self,
        randomness: &mut Randomness,
    ) -> Result<Decision, Violation> {
        let kind = randomness.sample_index(6);
        if kind == 0 {
            let changes = ParameterChanges {
                epoch_duration_ms: randomness.sample_choice([None, Some(400), Some(1000)]),
                leader_term_rounds: Some(randomness.sample_choice([1, 5, 32])),
                block_interval_ms: randomness.sample_choice([None, Some(60)]),
                transaction_fee: randomness.sample_choice([None, Some(Amount(3))]),
                ..ParameterChanges::default()
            };
            let ids = self.submit_urgent_votes(&Proposal::SetParameters { changes });
            return Ok(Decision { ids, sets: Vec::new() });
        }
        if kind > 1 {
            // The request then races the transcript's commit.
            self.delay_handoff(MAX_FREEZE_WAIT)?;
            self.run_for(Duration::from_millis(randomness.sample_index(900) as u64))?;
        }
        let node = randomness.sample_index(self.get_node_count());
        let (model, account) = (self.get_model(), self.get_account(node));
        let frozen =
            model.get_current().next_session.iter().map(|session| session.recipients.get_members());
        let mut sets: Vec<_> = frozen.map(collect_stakes).collect();
        sets.push(collect_stakes(model.pending_set.values()));
        sets.iter_mut().for_each(|stakes| _ = stakes.remove(&account));
        if !sets.iter().all(|stakes| self.is_within_budget(stakes, &[])) {
            return Ok(Decision::default());
        }
        let ids = match kind {
            1 => self.submit_urgent_votes(&Proposal::Remove { accounts: vec![account] }),
            _ if model.get_stage() == Stage::Active => Vec::new(),
            _ => self.request_drop(node, kind.is_multiple_of(2)),
        };
        Ok(Decision { ids, sets })
    }
}

/// The parameters from each epoch on.
pub(crate) struct ParameterSchedule(BTreeMap<Epoch, Parameters>);

impl ParameterSchedule {
    pub fn new(parameters: Parameters) -> Self {
        Self([(Epoch(0), parameters)].into())
    }

    pub fn get_parameters(&self, epoch: Epoch) -> &Parameters {
        self.0.range(..=epoch).next_back().expect("epoch 0 has parameters").1
    }

    pub fn change_parameters(&mut self, epoch: Epoch, changes: &ParameterChanges) {
        self.0.insert(epoch, changes.apply_to(self.get_parameters(epoch)));
    }
}
