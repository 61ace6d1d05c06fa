# A truncated journal opened if its bounds file was lost too

**Symptom.** The model that worked on [a related bug](journal-without-synced-bytes.md) found this remaining case. A journal that lost its
synced tail together with `journal/bounds` opened at an older state without an error.

**Cause.** Without the file, the bounds were taken from the present segments, as for a directory of an earlier version.

**Fix.** The file is durable before the first segment of version 5, so a start refuses such a segment without it. `recover` and `export` still
open that journal, because it may be the best copy, but first make its safety record cover no key.

**Cost.** A node that loses only this file needs its operator.

**Tests.** `crates/storage/tests/journal_bounds.rs`.
