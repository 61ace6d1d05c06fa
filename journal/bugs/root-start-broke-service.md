# After one start as root, the service's user could not start the node

**Symptom.** A model tester ran `handoff node --restored` once as root. The next start as the directory's owner failed with `cannot access journal/recovery`.

**Cause.** Only the commands applied the [rule of ownership](../../docs/operators/keys.md#permissions). The node's disk created files as the user of the process.

**Fix.** `OsDisk` gives each file and directory that root creates the owner of its parent. It ignores a failure, so that root without `CAP_CHOWN` can still run a node.
The service file no longer suggests `--restored`, which the runbook forbids there.

**Cost.** One `stat` for each new file.

**Test.** `created_files_belong_to_the_owner_of_the_parent_directory` in `handoff-storage`, which shows the bug only as root.
