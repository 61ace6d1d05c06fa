# A directory without its journal served another chain's entries

**Symptom.** A model tester deleted only `journal/` after a rehearsal and installed another genesis. The node served the
rehearsal's transfer at position 0.

**Cause.** Only `journal/genesis` bound the directory to a genesis.

**Fix.** `history/genesis` holds a second copy, which a start and `config check` read. A snapshot of another genesis is
refused too. A directory from before that file is covered by [the comparison at each
append](recovery-kept-discarded-entries.md).

**Cost.** The directory has one more file.

**Tests.** `a_directory_without_its_journal_stays_bound_to_its_genesis`.
