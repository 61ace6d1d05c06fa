# One unreadable sector discarded the open segment

**Symptom.** A model tester made one sector near the end of an archive's open segment unreadable. After a start, no node
served the 34,000 entries before the archive's snapshot.

**Cause.** A scan gave up the whole file when any read of 1 MiB failed.

**Fix.** The scan keeps the entries before the unreadable page, and leaves the rest on the disk. Appends continue in a new
segment. If the journal does not replay the rest, it is a gap that is [read again](transient-read-error.md).

**Cost.** The unread bytes keep their space until the segment is pruned.

**Tests.** `an_unreadable_page_of_the_open_segment_hides_no_earlier_entry_and_deletes_no_later_one`.
