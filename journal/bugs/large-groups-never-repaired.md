# Damage among large entries was never backfilled

**Symptom.** A model tester flipped one byte among entries of 16 kB on an archive. It reported a permanent gap of 64 entries and responded `pruned`, although all four validators served them.

**Cause.** A group of 64 entries counted as restored only if one page of 512 KiB covered it. Each request began at the group's start again, and a page that did not shrink the gap counted as a refusal.

**Fix.** After each page, the node reads the group back, and the gap begins at its first invalid entry. The offset for the next page comes from the intact frames on the disk, so it needs no stored state, and further
damage to the rewritten part moves the gap's start back. The group is not served or confirmed until all of it is intact.

**A related lead.** A damaged group that contains the floor was requested from its start, which peers with the same floor refuse. A page from the floor now repairs it, if the pruned entries before it are intact.
Damage to one of those pruned entries still leaves up to 63 retained ones a gap on that node, until an archive serves the group or the floor passes it.

**Cost.** One more read of each repaired group, from the page cache.

**Tests.** `crates/storage/tests/storage/large_entries.rs`.
