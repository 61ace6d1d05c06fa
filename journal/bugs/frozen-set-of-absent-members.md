# A frozen set of only absent members had no exit

**Symptom.** A model tester found this at `6d5550b`. After the owners removed every running validator and only absent joiners were frozen,
no vote, withdrawal or join ended that handoff. A `drop` of every running member, or the loss of every frozen member, led to the same state.

**Cause.** A drop could only shrink the frozen set, and had to leave one member. No stake limit applied to `remove`.

**Fix.** From revision 4, a `remove` of all proven stake is rejected, so replacing a whole set by vote takes two handoffs. A `drop` of
every frozen member replaces the set, and restarts the DKG with an unchanged gate. The candidates for the replacement were compared by reasoning.

| Replacement | Verdict |
| --- | --- |
| The current set | Validators that have left, or whose stake unbonds, would serve another epoch without their owners' consent |
| The pending set | A mistaken vote would give the next key to whoever had joined since the freeze |
| **Current validators that have registered a node again, with more than 2/3 of the current stake** | Chosen. They run, their stake is bonded, and their owners have agreed |

**Cost.** Those registrations take effect one epoch before the epoch that their entries name. No exit can avoid that, because P4 fixes the frozen set's
members. An owner whose stake unbonds needs funds for another join.

**A second cause.** The DKG ordered the sessions of a handoff by their falling number of recipients, and so ignored a larger replacement. The simulator's
scenario showed that. The DKG now follows each new session id.

**Two errors in the first fix.** A model tester found that a `drop` names at most 32 accounts, so no vote could replace a larger set, and that a
decrease that took effect early still unbonded from its original epoch. The account of 32 zero bytes now names every member, which needs no new
encoding, and the releases of the replacement's members advance like those of dropped ones.

**Test.** `the_owners_can_end_a_handoff_after_dropping_every_running_member` and the tests after it in `crates/ledger/tests/ledger/governance.rs`, and
`vote_replaces_a_frozen_set_whose_running_members_were_all_dropped` in `crates/simulator/tests/scenarios/decisions.rs`. The model's property
`REPLACEMENT_EXISTS` has a counterexample without the rule.
