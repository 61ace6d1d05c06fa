# `config check` refused the root of a volume

A model tester found this. The check failed on root's `lost+found`, although the node ran.

**Cause.** It required write access to every entry of the data directory.

**Fix.** It skips `lost+found` and hidden entries, which no node opens.

**Test.** `config_check_ignores_the_entries_of_the_file_system` shows it.
