use handoff_epoch::has_trust_expired;
use handoff_types::Hash;

use crate::fixture::{Fixture, GENESIS, build_set};

#[test]
fn trust_lasts_one_period_from_the_head_unless_the_operator_renews_it() {
    let mut fixture = Fixture::new(build_set([(0, 1)]));
    fixture.finish_epoch();
    let (state, head) = (&fixture.machine.state, &fixture.machine.head);
    let statement_hash = state.summary.handoff.as_ref().unwrap().statement.compute_hash();
    let expiry_ms = head.timestamp_ms + GENESIS.spec.parameters.trusting_period_ms;
    for (now_ms, trusted_hash, expected) in [
        (0, None, false),
        (expiry_ms - 1, None, false),
        (expiry_ms, None, true),
        (expiry_ms, Some(statement_hash), false),
        (expiry_ms, Some(GENESIS.compute_hash()), true),
        (expiry_ms, Some(Hash::default()), true),
    ] {
        let actual = has_trust_expired(&GENESIS.spec, state, head, trusted_hash, now_ms);
        assert_eq!(actual, expected, "now_ms = {now_ms}, trusted_hash = {trusted_hash:?}");
    }
}
