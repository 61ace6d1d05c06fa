# A placement contained round-trip reports from an earlier term

**Symptom.** With the [separate actor for state roots](dkg-waits-for-state-roots.md), a validator that withheld its votes still counted as active after the two minutes of its scenario.

**Wrong guess.** The vote audit seemed to be late because of the leader schedule. But the three honest validators' audits had failed after 35.7, 35.7 and 55.8 s.

**Cause.** Two placements committed, at 66.3 and 66.8 s, and the third was not due before 146 s. Any three reports from after 55.8 s include two that name the withholder as unreachable, which suffices.
So the first placement must have had older ones. Its proposer had also led from 1 to 21 s. `CommandPool::add_report` kept the *first* report of each landmark until a placement committed, across terms.
In one locality, most validators report only after an absence of 30 s, so an incomplete set of reports can wait for any length of time. The placements' contents were deduced, and not logged.

**Effect.** A failed validator becomes inactive one placement later, and placements are up to 10 minutes apart. By the same code, an outdated report can name a validator that has returned.
Inactivity takes two consecutive placements, except for a joiner.

**Fix.** A newer report replaces the stored one, at most once a second, since each costs a signature check. A report that is not repeated expires after 10 s, and a placement is due only while enough recent ones remain.
Discarding the reports at the end of a term is simpler, but a leader whose terms are shorter than the report interval of 2 s might then never have enough.

**Elsewhere.** The pool's announcements and pending command are statements about the chain's state, which each new state checks again. Anchors, vote delays and pongs already replace their predecessors.

**Tests.** `a_placement_has_the_newest_report_of_each_landmark` and `a_report_is_replaced_at_a_limited_rate_and_expires_unless_it_is_repeated` in `crates/engine/src/replica/commands.rs`.
