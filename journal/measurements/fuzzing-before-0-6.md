# Short fuzzing runs before release 0.6.0

Every target ran once from its seeds at commit `9f2c0d32`, without a sanitizer, on a 32-core machine at a load average of about 200. So these runs predate the operator key, the suspension of validators and
the presence proofs, and the times overstate the CPU time. [The earlier campaign](../decisions/fuzzing.md) was much longer.

| Target | Seconds | Executions | Edges |
| --- | --- | --- | --- |
| `application` | 300 | 3,344,989 | 6,527 |
| `snapshot_increments` | 300 | 381,275 | 4,730 |
| `store_objects` | 300 | 22,866 | 723 |
| `subtree_pages` | 300 | 1,506,421 | 2,038 |
| `storage_files`, after the fix below | 240 | 6,662 | Over 7,100 |

The first four are new since 0.5.0, and found nothing. The other 17 ran for 60 s each, and found nothing. The three that drive the simulator made only 49 to 112 executions, which shows little more than that they start.

`storage_files` failed on its first input, because of [the journal's buffer](../bugs/journal-decompression-buffer.md). CI only compiles the targets, so run each once before a release.
