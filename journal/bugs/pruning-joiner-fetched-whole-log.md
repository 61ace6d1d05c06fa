# A new pruning node fetched the whole log while an archive was down

A model tester stopped one of two listed archives and started a pruning node. It fetched 89 MiB instead of 2 MiB. This round's fix for replaced
disks had caused it: only the confirmation of every archive let the pruning horizon pass a gap.

The node now asks the validators for their horizons before it backfills, and skips the old entries that more than 2/3 of the stake has pruned.
Validators that keep the whole log count towards that stake.
The node still fetches the unarchived entries, and this rule deletes no entry.

Backfill of such a node begins up to three query intervals later, or 30 s if too few validators answer. If 1/3 of the stake
does not answer, nothing shows what the stopped archive holds, and the node used to fetch everything. It now defers the old entries until
they answer (`a_new_node_fetches_only_its_retained_entries_until_a_quorum_reports_its_horizons`).

`a_new_node_skips_what_the_validators_pruned_while_an_archive_is_down` in `handoff-sync` shows it.
