# One corrupt entry without an index deleted the rest of its segment

**Symptom.** A model tester flipped one byte of an entry and one of its index, on an archive that had too little space for backups. The start truncated the file from 25 MB to 20 kB, which removed the last copy of 158,000 entries.
This was the recorded limit of [an earlier fix](lost-index-with-damaged-group.md), and is now fixed.

**Cause.** A scan treated every invalid frame as a torn write. A corrupt header removed the whole file, and so did a corrupt first entry once the empty segment was sealed.

**Fix.** The bytes stay, and backfill overwrites the invalid frames in place, after which a scan loads the rest. The [decision](../decisions/tails-of-entries-files.md) has the rules.

**The same mistake elsewhere.** The open segment was truncated before the snapshot if both copies of `history/prefix` were lost. A scan that reached a later segment truncated the rest of its file, although a gap
could follow that segment. A backfilled segment that ended at a permanent gap had no index on disk until the next start, so it took only one fault; it is now sealed when backfill expects no further page.

**Cost.** A node that prunes to archives keeps such a file until they confirm its positions, as after a read error. A torn write of backfill is now overwritten instead of truncated.

**Tests.** `crates/storage/tests/storage/tails.rs`.
