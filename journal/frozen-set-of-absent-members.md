# A frozen set of only absent members has no exit

**Symptom.** A model tester found this at `6d5550b`. If the owners remove every running validator and only absent joiners are frozen, no
vote, withdrawal or join ends that handoff.

**Cause.** A drop can only shrink the frozen set, and must leave one member.

**State.** The bug is open.

**Test.** `the_owners_can_end_a_handoff_to_a_set_of_only_absent_members` in `crates/ledger/tests/ledger/governance.rs` asserts the right
behavior, and is marked `should_panic`.
