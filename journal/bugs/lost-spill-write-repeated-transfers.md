# A lost write of the replay window's file executed transfers twice

**Symptom.** A model tester let one writeback of the unnamed file fail as Linux does: the write succeeds, and later reads return the old pages. The validator executed 2,048 resubmitted
transfers again, acknowledged second positions, and refused to start after the next checkpoint.

**Cause.** The file is never synced, its slots are reused, and a page's checksum depended only on its offset. So the expired segment that had the slot passed as the new one.

**Fix.** The checksum's seed counts the pages written to the file, and is kept in memory with the slot. For one page, CRC-32 is a bijection of the seed, so an old page fails unless exactly a multiple of 2^32 pages
(137 billion ids) lies between the two writes. The node stops at that read, and a restart does not use the file. Snapshots and chunks for peers use the same read, so they cannot get old ids either.

**Rejected.** An `fdatasync` before the memory is freed would keep the node running, but would force 40 bytes for each transfer onto the journal's device, and would not detect a write that the device loses silently.

**Cost.** None: the same checksum over the same bytes.

**Test.** `the_previous_segment_of_a_slot_is_never_returned_after_a_lost_write`.
