# A frozen set of only absent members has no exit

**Symptom.** A model tester found this at `6d5550b`. After the owners removed every running validator and only absent joiners were frozen,
no vote, withdrawal or join ended that handoff.

**Cause.** A drop can only shrink the frozen set, and must leave one member. No stake limit applied to `remove`.

**Fix.** From revision 4, a `remove` of all proven stake is rejected, so a drop has a running member to leave. Replacing a whole set by
vote now takes two handoffs.

**Still open.** A `drop` vote for every running member, admitted joins that displace them all, or the loss of every frozen member lead to
the same state. The same check on `drop` would remove an exit, since a proven member may have failed after the freeze. An exit must
replace the frozen set, which changes the effective epochs that P4 promises. That was not attempted.

**Test.** `the_owners_can_end_a_handoff_to_a_set_of_only_absent_members` and `a_removal_of_all_proven_stake_is_rejected_from_revision_4` in
`crates/ledger/tests/ledger/governance.rs`. `the_owners_can_end_a_handoff_after_dropping_every_running_member` is the expected failure.
