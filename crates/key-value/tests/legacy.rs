//! The rules of `key-value/1`.

use handoff_chain::Chain;
use handoff_key_value::LegacyStore;
use handoff_ledger::testing::{TestChain, build_parameters};
use handoff_types::{Action, Amount, Outcome, ProtocolVersion, PublicKey, Rejection};

#[test]
fn put_of_an_invalid_key_is_rejected_unless_an_earlier_release_built_its_block() {
    let rejection = Outcome::Rejected(Rejection::NoEffect);
    let mut chain = TestChain::with_current_rules(1, build_parameters());
    chain.ledger = Chain::from_genesis::<LegacyStore>(&chain.genesis, &chain.balances).unwrap();
    for (protocol_version, key, expected) in [
        (ProtocolVersion::V3, "old.name", Outcome::Transferred),
        (ProtocolVersion::V4, "user-name", Outcome::Transferred),
        (ProtocolVersion::V4, "user.name", rejection.clone()),
        (ProtocolVersion::V4, "user\0name", rejection),
    ] {
        chain.protocol_version = protocol_version;
        let mut recipient = PublicKey([0; 32]);
        recipient.0[..key.len()].copy_from_slice(key.as_bytes());
        let put = Action::Transfer { recipient, amount: Amount(1), reference: "value".into() };
        assert_eq!(chain.commit_action(0, put), expected, "{key:?}");
        let expected_value = (expected == Outcome::Transferred).then_some("value");
        assert_eq!(chain.ledger.query_state(key).as_deref(), expected_value, "{key:?}");
    }
}
