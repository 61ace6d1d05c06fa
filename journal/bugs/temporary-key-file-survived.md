# A killed key command left a plain copy of the seeds

A model tester found this. After `keys add` was killed at its first sync, a hidden file kept the seeds, also after `keys encrypt`.

**Cause.** The temporary file had a random name that no later command could attribute.

**Fix.** The name now begins with that of the key file, and every rewrite removes such files first, under the directory's lock. Files named
`.tmpXXXXXX` from earlier releases must be deleted by hand.

**Test.** `a_rewrite_of_a_key_file_removes_only_its_own_temporary_files` shows it.
