# The test of the global buffer limit depended on the kernel's buffers

**Found by** CI: `peers_that_do_not_read_are_disconnected_once_their_queues_exceed_the_global_limit` timed out once.

**Cause.** The test sent 720 MB to 60 peers that do not read, against a limit of 403 MB, so the kernel could take 317 MB. Its automatic tuning decides how much it takes. In 18 passing runs,
the sockets' queues peaked at 225 to 357 MB. With a default receive buffer of 16 MB, the kernel took everything and the test never saw a disconnection. The node rightly disconnects nobody then.
The failed run's buffers were not recorded. Whether the larger socket writes of 112 KiB make this more likely is not measured.

**Fix.** The test refills the queues each second until a peer is disconnected. A queue admits no message from 8 MiB on, so refills of 1 MiB never exceed the original 12 MB for each peer. A second model found that refills of 4 MB could, and so might pass with twice the limit. The assertions are unchanged,
and the test passes with that receive buffer.
