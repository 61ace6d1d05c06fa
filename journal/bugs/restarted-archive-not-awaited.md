# Restored validators resumed beside a restarted archive

A model tester restarted an archive, limited its bandwidth and restored all validators to an earlier height of the same epoch. They resumed
after 4 to 5 s, and 4,000 transfers with receipts were lost.

A restarted node without a safety record reported no certificate, and a validator waited only for a report of a later epoch. The tester also
noticed that the waits counted from the start of the stall, so a peer that connected late got no time.

An answer now includes the journal's last commit certificate, whose signers see that their records are old. A report of a greater height is
awaited like one of a later epoch. Each peer's timers start at its first challenge and at its report.

A false height now delays a full restart by 30 s, as a false epoch did. All peers together can add 35 s, however often they change identities or
reports. No test reaches that last limit.

The tests are in the simulator's `rollback_evidence.rs`, and each failed before the fix: `the_last_commit_of_a_restarted_observer_reveals_a_rollback`,
`an_unproven_height_delays_intact_validators_for_a_bounded_time` and `an_observer_that_connects_late_in_a_stall_has_time_for_its_proof`.
