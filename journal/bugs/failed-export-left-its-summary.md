# A failed export left its summary, and could not be repeated

**Symptom.** A model tester ran `handoff export` on a full disk, and freed 4 KiB before each further attempt. Once `validators.json` fitted, it stayed with `is_lossless: true`
although the directory had no `balances.csv`, and every later attempt exited with `already exists`. By the same order of writes, an export into a directory with the genesis
`balances.csv`, such as the node's own, fails after it has put the summary beside the opening balances. The command always exited with an error.

**Cause.** Each file was atomic, but the export was not, and it wrote the file that describes the others first.

| Option | Result |
| --- | --- |
| Write a temporary directory and rename it | It cannot export into a directory that has other files, which works today |
| Accept an existing file with equal content | A repeated export needs space for a second copy of the largest file |
| Write the summary last, and remove this run's files after a failed write | Chosen. A killed command still leaves files, but never the summary, and [the manual](../../docs/operators/export.md) says to delete them |

**Elsewhere.** `keys generate` removes its key file after a failure, and `signer init` keeps an existing `connection.key`. `recover report`, with and without `--seal`, and
`recover apply` completed in the same test after failing at each of their writes.

**Test.** `a_failed_export_leaves_no_file_and_can_be_repeated` in `crates/cli/tests/api/recovery/exports.rs`.
