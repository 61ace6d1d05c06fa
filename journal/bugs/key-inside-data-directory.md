# A key file inside the data directory was accepted

**Symptom.** A model tester set `data_directory` to the absolute path of the directory with `node.key`. With the default `--config`, no command refused that,
so emptying the data directory would have deleted the key.

**Cause.** The check compared a relative path with an absolute one.

**Fix.** It makes both absolute, also for `vote_counter_file`. A second model tester found that `..` in either path still hid the file, so the check resolves it.
It resolves a symbolic link only before `..`.

**Cost.** A node with such a configuration no longer starts until the files are separated, which the upgrade steps say.

**Test.** `a_file_inside_the_data_directory_is_refused_if_only_one_path_is_absolute` and `parent_components_are_resolved_in_both_paths` in `crates/node/src/files/config.rs`.
