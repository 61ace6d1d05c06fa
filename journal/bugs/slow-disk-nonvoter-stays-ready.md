# A validator with a slow disk stays ready while it does not vote

A model tester delayed each `fdatasync` of one of four validators by 6 s. The node listed itself as `not_voting` in 44 of 70 samples,
and `/health/ready` answered 200 in all 70.

Each completed sync counted as a vote for 3 s, however late it was. That reset `missing_since`, so `has_stopped_voting` never saw its 10 s. No single
write reached the stall timeout either.

A vote whose sync took 3 s or more no longer counts. In the same run, the node was ready in 26 of the 70 samples, which is the 13 s that the two limits add up to.
`a_validator_whose_syncs_take_seconds_is_not_ready` shows it.
