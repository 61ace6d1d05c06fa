# A pruning leaver was removable with entries that no archive had

A model tester stopped the only archive, and replaced four pruning validators by joiners. Each leaver passed `wait --disk-removable` while it warned
that its pruning was suspended.

For a pruning leaver, any pruning validator counted, wherever its log began. A report now has that position. The validator counts only if the leaver's
archives currently confirm the leaver's entries below it. A removal can therefore wait for an archive. With `archives = []` nothing changes.

`a_pruning_leaver_waits_until_its_archive_has_what_the_validators_pruned` in `handoff-sync` failed before the fix.
