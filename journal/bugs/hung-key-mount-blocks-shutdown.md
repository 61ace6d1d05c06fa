# A node ignores SIGTERM while its key file's mount hangs

A model tester put `key_file` on a FUSE mount, paused the FUSE server, and sent SIGTERM to the node. After 25 s, `/health/ready` still
answered 200, and the node committed a transfer. With the server running, the node exits.

The node polled the key file in the `select!` that also waits for signals and fatal errors. That now has its own thread. The vote counter is
beside the key file by default, so a signal also interrupts its first read, and a shutdown waits at most 10 s for its last write.

`a_node_stops_while_a_read_of_its_key_file_hangs` shows it with a named pipe. The tester's script passed too, also with the counter on the paused mount.
