# A node's own close of a silent connection counted as a sign of life

CI refused a submission because `a_seed_dial_does_not_restore_a_path_that_drops_large_packets_in_one_direction` failed. A model tester then saw it fail in 5 of 60 runs.

**Cause.** A node closes a silent connection with `shutdown`, which wakes its own reader with a read of 0 bytes. The reader recorded an arrival before it looked at the length. If that
ran before `remove_connection`, the peer no longer counted as silent, so the next handshake omitted the padding and restored a path that drops large packets. The test was right.

**Fix.** Only a nonempty read is an arrival. The test is unchanged.

**Test.** `the_end_of_the_stream_does_not_count_as_an_arrival` passes the reader that empty read. Its first version shut down a real socket, and got a reset instead in 1 of 30 runs.
