# A validator with a slow disk stays ready while it does not vote

A model tester delayed each `fdatasync` of one of four validators by 6 s. The node listed itself as `not_voting` in 44 of 70 samples,
and `/health/ready` answered 200 in all 70.

`lacks_own_votes` counts each completed sync as a vote for 3 s, however late it is. That resets `missing_since`, so
`has_stopped_voting` never sees its 10 s. No single write reaches the stall timeout either.

The bug is open. `known_issues/slow_disk_nonvoter_stays_ready.py` shows it.
