# A leaver's disk was removable on a confirmation that had verified nothing

A model tester damaged entries on the only archive that only a pruning leaver also held. `wait --disk-removable` passed, and the entries were lost
with the leaver's disk.

Archives verified only the entries that a node was about to prune. A node outside the set that holds more than the validators now also has the
rest of its log verified, query by query, and counts only that part as archived. It then has the verification repeated, to find later damage.

This costs each archive up to 28 MB/s of reads after the start of such a node, which includes an API node, and up to 7 MB/s from then on.
These figures follow from the limits and were not measured. Damage is still unnoticed until the repetition reaches it, so production needs two archives.

`a_pruning_leaver_keeps_the_only_intact_copy_until_its_archive_is_repaired` in `handoff-sync` shows it.
