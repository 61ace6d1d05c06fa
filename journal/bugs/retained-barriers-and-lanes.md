# Barriers and lanes stayed in the proposal queue

A model reviewer found that flooded barriers never left the queue of a node that does not propose, since a barrier has no expiry. A model tester
then sent one barrier under each of 640,000 new identities, and an observer grew from 30 to over 300 MiB. Each identity got a lane, which could hold one
item above the shared limit.

A commit now drops a barrier whose last copy is 3 s old, and unstaked peers have at most 4,096 lanes. The origin resends what is dropped.

The tests are `a_commit_drops_the_queued_barriers_that_no_origin_has_sent_recently` and `new_unstaked_identities_get_a_limited_number_of_lanes`.
