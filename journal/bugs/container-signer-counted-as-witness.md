# A signer on its node's machine counted as a witness

**Symptom.** A model tester ran a validator and its signer on one kernel, and restored both directories from one backup. The node had a boot id of its own, as in LXC and
systemd-nspawn, or none, as with `ProcSubset=pid`. It resumed by itself, and acknowledged a second transfer at position 1.

**Cause.** Any inequality of the two boot ids counted as another machine, including that of a missing and a present one.

**Fix.** Both ids must be known. A file on another device than its directory is a mount, and counts as unknown.

**Cost.** If the node or its signer runs in such a container or outside Linux, a stopped chain needs `confirm-intact` after the node's machine has rebooted. A restart of the
process still has its witness in `/dev/shm`. A signer of 0.6.0 in such a container still sends the mounted id, so the fix needs both programs.

**Tests.** `two_kernels_are_distinct_only_if_both_ids_are_known` and `a_file_of_another_file_system_is_no_boot_id`.
