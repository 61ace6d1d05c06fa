# An unreadable first page caused a crash loop

**Symptom.** A model tester made the first 4 KiB of a sealed history file unreadable. The validator exited after each start.

**Cause.** A partial write of an unreadable page fails, and backfill's write began after the header. The last page of a file
and the end of a peer's page had the same fault.

**Fix.** The write includes the header, pads the file's last page, and omits any other unreadable page that it would cover
only in part. The groups on that page stay damaged, and the next page of backfill begins with them.

**Cost.** A group stays a gap if it shares an unreadable page with a group that is pruned or that no peer has.

**Tests.** `backfill_repairs_unreadable_pages_anywhere_in_a_sealed_segment`. No test used a real failing disk.
