# The only copy of the log was reported as removable

A model tester replaced the disks of four validators, and `wait --disk-removable` succeeded on the archive from which they were backfilling.

A history report encoded "incomplete" as epoch 0. A node that started at genesis outside the set required epoch 0 for as long as it ran, so every
denial counted as a confirmation. An epoch also says nothing about the entries of the current one: a validator with an empty disk truthfully holds
everything before epoch 0.

A report now has an optional extent, with an epoch and a log size. The leaver requires what it held at its previous query, so the requirement grows
with its own history. Unless the set has one member, two validators must confirm. Nodes of the previous version discard the new report, and the
reverse, so a removal waits until the validators and the leaver are upgraded.

`a_node_that_never_validated_keeps_its_disk_while_the_validators_lack_its_entries` in `handoff-sync` failed before the fix.
