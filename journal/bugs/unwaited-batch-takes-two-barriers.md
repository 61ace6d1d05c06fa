# Without a quorum, a `?wait=false` batch waits for two read barriers

A model tester killed two of four validators, and at once submitted one new and one expired transfer with `?wait=false`. The answer,
`stale`, took 6.0 s instead of at most 5 s. A batch of two new transfers takes 3.0 s. This is a regression: 6d5550b answers in 3.0 s.

`finish_submission` waited in sequence for the admissions, its shared barrier, and a second barrier in `find_outcomes`. A request now has one barrier.
If the node became stale during the first wait, that time counts toward the barrier's timeout. The same run takes 3.0 s.

`an_unwaited_batch_fails_within_5_s_without_a_quorum` shows it.
