# A node ignores SIGTERM while its key file's mount hangs

A model tester put `key_file` on a FUSE mount, paused the FUSE server, and sent SIGTERM to the node. After 25 s, `/health/ready` still
answered 200, and the node committed a transfer. With the server running, the node exits.

`reload_keys` calls `stat` every 0.5 s in the `select!` that also waits for signals. By the code, a thread's fatal error goes
unnoticed too, since that `select!` sets `has_failed`. That case was not run.

The bug is open. `known_issues/hung_key_mount_blocks_shutdown.py` shows it.
