# The DKG waits for state roots

**Symptom.** With 10 million accounts and a load average above 200, a handoff's gate took up to 51 s ([measurement](../measurements/large-states.md#an-open-problem-gates-without-idle-cpu-time)).

**Cause.** The keys actor computes each checkpoint's state root inside its poll, on a low-priority thread. A freeze or a DKG message that arrives meanwhile waits in its mailbox.
A root's work grows with the time since the previous root, so on a busy machine the roots get longer.

**State.** The bug is open. Commit `d90cd1fa` moves the roots to an actor of their own at the normal priority, which cut the longest gate to 11.4 s.
It has its documents and two scenarios, and the next commit reverts it, for these reasons:

| Test with that commit | Result |
| --- | --- |
| `handoffs_complete_while_no_validator_finishes_a_state_root`, which is new | It passes, so the DKG no longer waits |
| `checkpoints_are_signed_while_each_validator_skips_states`, which is new | **It fails.** With roots of up to 4 s and epochs of about 2 s, the chain reached epoch 16, and a node had no new signed checkpoint for 30 s |
| `a_validator_that_responds_to_pings_and_withholds_its_votes_becomes_inactive` | **It fails**, because the new order of events exposes [another bug](outdated-round-trip-reports.md) |
| `a_byzantine_candidate_causes_no_timeout_under_an_honest_leader` | It passes. Its predecessor's failure was not traced |
| The other scenarios | 37 passed before the run was stopped, of 371. The crate tests, the planted bugs and a seed campaign did not run |

The first failure's cause follows from reading the code. `Checkpoints::is_new` drops a checkpoint whose epoch has ended. On one thread, a slow root also delays the next handoff. With a separate
actor nothing does, so epochs that are shorter than a root pass without a signature, and receipts and snapshots wait. A fix must either sign an ended epoch's checkpoint, or make the next switch wait for one.

**Test.** `a_slow_state_root_does_not_delay_a_dealing` is an expected failure. Its application charges 50 s of simulated time to the actor that computes a root, and it compares the start of the DKG with and without a checkpoint.
