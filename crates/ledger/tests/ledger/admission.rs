use std::convert::Infallible;

use handoff_chain::{Chain, Refusal};
use handoff_ledger::Ledger;
use handoff_ledger::testing::{TestChain, build_parameters, build_transfer, derive_account};
use handoff_types::{Action, Epoch, Outcome, Parameters, Proposal, Rejection};

use crate::governance::start_chain;
use crate::staking::build_join;

#[test]
fn only_a_sender_without_a_credit_stake_or_unbonding_is_refused() {
    // Account 0 has a balance. Accounts 1 to 3 have only their genesis stakes.
    let mut chain = TestChain::new(1, build_parameters());
    chain.commit_action(1, Action::Leave {});
    chain.commit_action(0, build_transfer(7, 5));
    chain.commit_action(7, build_transfer(0, 5));
    let outcome = chain.commit_action(8, build_transfer(9, 1));
    assert_eq!(outcome, Outcome::Rejected(Rejection::InsufficientBalance));
    let restored =
        Chain::from_chunks::<Ledger>(chain.ledger.encode_chunks().map(Ok::<_, Infallible>))
            .unwrap();
    for (sender, is_known) in [(0, true), (1, true), (2, true), (7, true), (8, false), (9, false)] {
        let transaction = chain.build_transaction(sender, build_transfer(0, 1));
        let expected = (!is_known).then(|| Refusal::UnknownSender(derive_account(sender)));
        assert_eq!(chain.ledger.check_transaction(&transaction).err(), expected);
        assert_eq!(restored.check_transaction(&transaction).err(), expected);
    }
}

#[test]
fn a_rejection_is_predicted_for_ineligible_joins_and_for_senders_without_a_validator() {
    let parameters = Parameters { min_validators: 4, max_validators: 5, ..build_parameters() };
    let mut chain = start_chain(parameters);
    let acceptance = Action::AcceptOwnership { account: derive_account(1) };
    for (sender, action, expected) in [
        (5, Action::Leave {}, Some(Rejection::NotValidator)),
        (5, build_join(5, 5, u64::MAX), Some(Rejection::InsufficientBalance)),
        (5, build_join(5, 5, 50), None),
        (6, build_join(6, 6, 50), Some(Rejection::TooManyValidators)),
        (5, Action::SetAddress { address: "moved.invalid:1".into() }, None),
        (6, acceptance.clone(), Some(Rejection::NoOwnershipOffer)),
        (1, Action::SetOwner { owner: derive_account(6) }, None),
        (6, acceptance, None),
        (6, Action::Leave {}, None),
        (6, Action::Vote { proposal: Proposal::FreezeNow { epoch: Epoch(0) }.into() }, None),
    ] {
        let transaction = chain.build_transaction(sender, action.clone());
        assert_eq!(chain.ledger.predict_rejection(&transaction), expected.is_some(), "{action:?}");
        let rejection = match chain.commit_action(sender, action) {
            Outcome::Rejected(rejection) => Some(rejection),
            _ => None,
        };
        assert_eq!(rejection, expected);
    }
}
