# Valid timing parameters break reads, restarts, the stop report and recovery

**Symptom.** A model tester found this at `6d5550b`. A `block_interval_ms` above 3 s fails reads, a long `min_round_timeout_ms` delays a
full restart and the report of a stop, and a tiny `leader_term_rounds` can make `recover plan` refuse true reports.

**Cause.** The read barrier's timeout and the plan's limit of 100,000 terms ignore the parameters. The stall timeout and the time for which
a node stays current grow with the round timeout.

**State.** The bug is open.

**Test.** `reads_are_answered_with_any_valid_block_interval`, `a_full_restart_takes_seconds_with_any_valid_round_timeout` and
`a_stop_is_noticed_with_any_valid_round_timeout` in `crates/simulator/tests/scenarios/long_timeouts.rs`, and
`a_plan_accepts_a_vote_counter_that_short_terms_have_advanced` in `crates/recovery/src/tests.rs` assert the right behavior, and are marked
`should_panic`. Refusing the values would also satisfy them.
