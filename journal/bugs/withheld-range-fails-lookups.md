# Withheld entries before a gap failed every look-up of an absent id

**Symptom.** A model tester left an archive with unproven entries before a permanent gap. It could never again report a transaction as `expired` or `not_found`, however late that was signed.

**Cause.** A look-up excludes an absent range by the timestamps of the entries around it. The entry after the unproven range was in the gap, so nothing bounded that range.

**Fix.** Adjacent pruned, missing and unproven ranges share the bounds of their union.

**Cost.** One sort of those ranges for each absent id.

**Test.** `the_entries_around_an_unproven_range_and_its_gap_bound_the_ids_in_both`.
