//! The withdrawals and votes that clients send.

use std::time::Duration;

use handoff_types::{Action, Amount, ParameterChanges, Proposal, Randomness, TransactionId};

use crate::sampler::Sampler;
use crate::staking::{Stakes, collect_stakes};
use crate::{Content, NodeIndex, Simulation, Stage, Verdict, Violation};

const MAX_FREEZE_WAIT: Duration = Duration::from_secs(2);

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
        sets.push(collect_stakes(model.staking.get_pending_members().values()));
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
