# An upstream held an observer at half speed

**Found by** a model that reviewed what a minority can do, on [an unmerged branch](../decisions/unmerged-speed-work.md). In simulation, a validator passed the commits on ever later. Its observer fell behind without
limit, and its transfers and reads got no answer.

**Cause.** An observer left its upstream only after a silence.

**Fix.** It also leaves once chain time has lost a base timeout against its own monotonic clock since it chose that upstream. The branch's second upstream only gains speed, and was left out.

**Cost.** A leader that holds chain time back makes observers change their upstream needlessly.

**Test.** `an_observer_leaves_an_upstream_that_passes_on_the_commits_at_half_speed` in `crates/simulator/tests/scenarios/links.rs`.
