# The unread part of a file joined a withheld fork with the chain's entries

**Symptom.** A model tester reviewed [the unproven ranges](../decisions/unproven-ranges.md), and flipped four bits: in `history/unproven`, in a withheld entry, and in both of its indexes. The node then served a discarded transfer.

**Cause.** A damaged record is rebuilt with one range for each run. The runs came from `list_stored`, in which an unread file extends to the next segment, so one run spanned the gap and both logs.

**Fix.** Those runs also end wherever the loaded segments do not follow each other. After a conflict, a frontier that cannot be compared counts as different.

**Cost.** Such a part needs a proof of its own.

**Test.** `the_unread_part_of_a_file_does_not_join_two_logs`.
