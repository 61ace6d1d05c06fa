//! What a generative adversary does for a while. Every choice is sampled independently of the
//! others, and most are the honest one, so that a message passes all checks but a few.

use std::time::Duration;

use handoff_types::{Randomness, Round, Term};

use crate::sampler::Sampler;

/// How the round of a generated block follows from a reference round.
#[derive(Clone, Copy, Debug)]
pub(super) enum RoundRule {
    Add(u64),
    /// The next round that is the first or the last of a term.
    NextBoundary,
    AddTerms(u64),
}

impl RoundRule {
    pub fn compute_round(self, reference: Round) -> Round {
        let term = reference.get_term();
        match self {
            Self::Add(count) => Round(reference.0.saturating_add(count)),
            Self::NextBoundary => term.get_last_round().max(reference.next()),
            Self::AddTerms(count) => Term(term.0 + count).get_first_round(),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) enum PayloadRule {
    Empty,
    /// The transactions that clients wait for.
    Pending,
    /// The payload of any earlier block.
    Replayed,
    Mutated,
    /// Valid transfers of exactly `MAX_PAYLOAD_BYTES`.
    Maximal,
}

/// The message in which a generated block travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Carrier {
    Proposal,
    /// A signed proposal, which honest aggregators relay.
    RelayedProposal,
    Shards,
    /// A fetch response that nobody has requested.
    Blocks,
    CommittedPage,
    /// Only the response to a fetch request.
    Response,
    Withheld,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct BlockRule {
    pub round: RoundRule,
    pub payload: PayloadRule,
    pub carrier: Carrier,
    pub height_increment: u64,
    pub names_other_leader: bool,
    pub is_header_mutated: bool,
    /// Whether the rest of the proposal is mutated, such as its routing or its announced gap.
    pub is_proposal_mutated: bool,
    /// Whether a header with an irregular link claims the previous round as its parent's.
    pub is_link_repaired: bool,
}

impl BlockRule {
    fn sample(deviation_percent: usize, randomness: &mut Randomness) -> Self {
        use {Carrier::*, PayloadRule::*, RoundRule::*};
        let (round_count, term_count) =
            (randomness.sample_choice([0, 2, 2, 500]), randomness.sample_choice([1, 2]));
        let rounds = [Add(round_count), NextBoundary, AddTerms(term_count), AddTerms(1 << 20)];
        let carriers = [Shards, Blocks, Blocks, CommittedPage, Response, Withheld];
        let [has_other_round, has_other_payload, has_other_carrier] =
            [(); 3].map(|()| randomness.sample_chance(deviation_percent));
        Self {
            round: if has_other_round { randomness.sample_choice(rounds) } else { Add(1) },
            payload: match has_other_payload {
                true => randomness.sample_choice([Empty, Replayed, Mutated, Maximal]),
                false => randomness.sample_choice([Empty, Pending, Pending]),
            },
            carrier: match has_other_carrier {
                true => randomness.sample_choice(carriers),
                false => randomness.sample_choice([Proposal, Proposal, RelayedProposal]),
            },
            height_increment: u64::from(!randomness.sample_chance(deviation_percent / 4)),
            names_other_leader: randomness.sample_chance(25),
            is_header_mutated: randomness.sample_chance(deviation_percent / 4),
            is_proposal_mutated: randomness.sample_chance(20),
            is_link_repaired: !randomness.sample_chance(deviation_percent / 4),
        }
    }
}

/// The block that a generated branch extends.
#[derive(Clone, Copy, Debug)]
pub(super) enum Base {
    /// The newest proposal of an engine.
    Observed,
    PreviousTip,
    Certified,
    /// Any block that a node has stored.
    Stored,
}

/// The adversary sends branches while it has at least this role.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(super) enum Role {
    Voter,
    Standby,
    Leader,
}

/// A branch is a tip and `ancestor_count` generated ancestors of it.
#[derive(Clone, Copy, Debug)]
pub(super) struct BranchRule {
    pub base: Base,
    pub ancestor_count: usize,
    pub ancestors: BlockRule,
    pub tip: BlockRule,
    /// Whether the tip's round follows from the previous tip's, instead of its parent's.
    pub follows_previous_tip: bool,
    pub is_newest_first: bool,
    /// The engine's proposals pass below this index of a term.
    pub first_index: u64,
    pub min_role: Role,
    pub is_certifying: bool,
}

impl BranchRule {
    fn sample(randomness: &mut Randomness) -> Self {
        use Base::*;
        let bases = [Observed, Observed, PreviousTip, PreviousTip, Certified, Certified, Stored];
        let ancestors = BlockRule::sample(75, randomness);
        Self {
            base: randomness.sample_choice(bases),
            ancestor_count: randomness.sample_choice([0, 0, 0, 1, 1, 2, 4, 12, 40, 120]),
            ancestors,
            tip: BlockRule::sample(randomness.sample_choice([0, 0, 50]), randomness),
            follows_previous_tip: randomness.sample_chance(75),
            // An honest node sends only fetched blocks newest first.
            is_newest_first: (ancestors.carrier == Carrier::Blocks) != randomness.sample_chance(20),
            first_index: randomness.sample_choice([0, 1, 1, 2, 5]),
            min_role: randomness.sample_choice([
                Role::Leader,
                Role::Leader,
                Role::Standby,
                Role::Voter,
            ]),
            is_certifying: randomness.sample_chance(70),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Strategy {
    /// The seed selects the kinds of message that are mutated or dropped, and the recipients.
    pub seed: u64,
    pub duration: Duration,
    /// The time between two branches or unprompted messages.
    pub interval: Duration,
    pub branch: Option<BranchRule>,
    pub mutated_kind_percent: usize,
    pub dropped_kind_percent: usize,
    /// The share of the intervals in which an observed message is replayed or mutated.
    pub unprompted_percent: usize,
    /// Whether every message of a kind gets the same mutation.
    pub is_consistent: bool,
    pub copy_count: usize,
    pub recipient_percent: usize,
    /// Whether unprompted messages come from an identity without stake.
    pub is_unstaked: bool,
}

impl Strategy {
    pub fn sample(randomness: &mut Randomness) -> Self {
        let branch = randomness.sample_chance(65).then(|| BranchRule::sample(randomness));
        // Peers ignore the sender of an invalid message, which would hide most branches.
        let is_mutating = branch.is_none() || randomness.sample_chance(20);
        let mut sample_percent =
            |percents| if is_mutating { randomness.sample_choice(percents) } else { 0 };
        Self {
            branch,
            mutated_kind_percent: sample_percent([0, 10, 30, 100]),
            dropped_kind_percent: sample_percent([0, 0, 10, 30]),
            unprompted_percent: sample_percent([0, 10, 100, 100]),
            seed: randomness.sample_u64(),
            duration: Duration::from_millis(randomness.sample_choice([100, 1000, 30_000, 30_000])),
            interval: Duration::from_millis(randomness.sample_choice([10, 25, 50, 100])),
            is_consistent: randomness.sample_chance(60),
            copy_count: randomness.sample_choice([1, 1, 1, 1, 2, 500]),
            recipient_percent: randomness.sample_choice([100, 100, 100, 100, 100, 100, 70, 40]),
            is_unstaked: randomness.sample_chance(15),
        }
    }

    /// Returns the same result for a `key` throughout the strategy.
    pub fn is_selected(&self, key: u64, percent: usize) -> bool {
        percent > 0 && Randomness::from_seed(self.seed ^ key).sample_chance(percent)
    }

    /// Returns the source of the choices for one mutation of a value of `kind`.
    pub fn derive_randomness(&self, kind: u64, randomness: &mut Randomness) -> Randomness {
        match self.is_consistent {
            true => Randomness::from_seed(self.seed ^ kind).fork(),
            false => randomness.fork(),
        }
    }
}
