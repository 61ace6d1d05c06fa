# A `remove` vote could leave proven stake only to a departing member

**Found by** a model tester. An absent joiner displaced a member with a pending change, and a vote removed the other three. After the next freeze, the pending set held only that joiner.

**Cause.** The check that proven stake remains counted departing members.

**Fix.** It applies both with and without them.

**Test.** `removal_cannot_leave_proven_stake_only_to_a_departing_member` in `crates/ledger/tests/ledger/displacement.rs`.
