# Valid timing parameters break reads, restarts, the stop report and recovery

**Symptom.** A model tester found this at `6d5550b`. A `block_interval_ms` above 3 s fails reads, a long `min_round_timeout_ms` delays a
full restart and the report of a stop, and a tiny `leader_term_rounds` can make `recover plan` refuse true reports.

**Cause.** The read barrier's timeout and the plan's limit of 100,000 terms ignore the parameters. The stall timeout and the time for which
a node stays current grow with the round timeout.

**Fix.** A leader now proposes at least once a second, whatever the parameters are. Only 2 s of `min_round_timeout_ms` count toward the detection of a stall,
and all of it still counts toward replacing a leader. The cost is that a `block_interval_ms` above 1,000 acts as 1,000. Refusing such values was rejected,
because existing chains may have them.

**Tests.** `reads_are_answered_with_any_valid_block_interval`, `a_full_restart_takes_seconds_with_any_valid_round_timeout` and
`a_stop_is_noticed_with_any_valid_round_timeout` in `crates/simulator/tests/scenarios/long_timeouts.rs` fail without the fix.

**The plan's limit.** A report now says how many terms fit into its epoch, and the plan accepts that many beyond the 100,000. The lowest count among the reports
of the newest epoch applies, or that of the genesis for reports of earlier releases. The nodes still time out each abandoned term in turn, so such a recovery is slow.
Skipping the terms would need a timeout without a certificate that leads into its term, which Theorem 2 of `docs/protocol/safety.md` excludes.
`a_plan_accepts_a_vote_counter_that_short_terms_have_advanced` in `crates/recovery/src/tests.rs` failed before.
