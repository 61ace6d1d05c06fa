# Without a quorum, a `?wait=false` batch waits for two read barriers

A model tester killed two of four validators, and at once submitted one new and one expired transfer with `?wait=false`. The answer,
`stale`, took 6.0 s instead of at most 5 s. A batch of two new transfers takes 3.0 s. This is a regression: 6d5550b answers in 3.0 s.

`finish_submission` waits in sequence for the admissions, its shared barrier, and a second barrier in `find_outcomes`, which does not
use the shared one.

The bug is open. `known_issues/unwaited_batch_takes_two_barriers.py` shows it.
