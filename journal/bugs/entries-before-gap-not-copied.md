# Entries before a lost file could not be copied

A model tester deleted one `.entries` file on the only archive. A new archive could then fetch none of the intact entries before that file.

Each page was proved against the log root at the end of the requester's gap. That proof needs Merkle nodes from inside the archive's gap. The lost
file's index had them, but the archive deleted the index.

A missing or truncated sealed file is now padded with zeros to its length, so its index stays and its groups count as damaged. For a gap without an
index, the archive proves the page against the last handoff before the gap, whose log root the requester has in its own state.

If both files are lost, some entries between that handoff and the gap may still not be copyable. No root that the requester trusts can be computed
from them without the lost hashes.

`a_lost_or_truncated_file_hides_no_other_segment` in `handoff-storage` and `entries_before_a_gap_of_the_only_archive_are_verified_by_a_handoff` in
`handoff-sync` show the two parts.
