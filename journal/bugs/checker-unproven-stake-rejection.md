# The checker refused a documented rejection

**Found by** a model that compared the checker with [the ledger's rules](../../docs/protocol/ledger.md). A `set_address` or `rotate_keys` that got `too_much_unproven_stake` would have counted as a violation of P4.

**Cause.** The replay accepted that reason only for actions that change stake. The limit on an inactive member's repeated changes applies to these two as well.

**Fix.** It accepts the reason for both, after the key proof as in the ledger. A change of owner never gets that rejection, so it stays a violation there.

**Test.** `test_unproven_stake_rejection_is_accepted_only_for_the_documented_actions` in `checker/tests/test_governance.py`.
