# Pruning left a single, unverified copy

A model tester let three of four validators prune with `archives` unset, and emptied the fourth's disk. Every node then answered `pruned` for an
acknowledged position.

One seed's confirmation sufficed, and so did that of one validator with more than 1/3 of the stake. Reading the code showed two more weak
confirmations: an archive confirmed entries that it had not read, and a confirmation never expired, so a paused node pruned on one from before its pause.

The default now requires two distinct nodes: two seeds, or seeds and validators with more than 1/3 of the stake. An archive verifies the checksums
before it confirms, and charges that to the peer's budget. A confirmation names its query, expires, and counts only while its sender is connected.

A chain with a single archive now suspends pruning until it gets a second one or lists it in `archives`. A node prunes at most 131,072 of its entries a
second. The two messages changed, so pruning waits until the node and its archives are upgraded.

These tests in `handoff-sync` failed before the fix: `the_default_requires_two_seeds_or_two_nodes_with_more_than_a_third_of_stake`,
`one_validator_with_half_of_the_stake_permits_no_pruning`, `an_archive_repairs_unnoticed_damage_before_it_confirms_the_entries` and
`a_confirmation_from_before_a_pause_permits_no_pruning`. Two model testers also reproduced the unread damage.
The first test replaces a test that expected one seed to suffice.
`pruning_waits_for_a_stopped_archive_by_default` now has two archives, and expects the suspension while one of them still runs.
