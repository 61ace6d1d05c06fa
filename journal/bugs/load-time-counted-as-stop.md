# A node reported its own load time as a stop of the chain

A model tester saw "the chain has been stopped" right after a slow start on a running chain.

**Cause.** A node has 3 s to connect before it reports a stop or missing validators. That time began with the process, so a slow load used it up.

**Fix.** It begins with the first diagnosis. With a load of 8 s and no peers, 0.5.0 reported a stop of 8,024 ms after 54 ms. The node now reports 3,007 ms after 3.1 s.

**Test.** `the_load_time_of_a_node_does_not_count_as_a_stop_of_the_chain` delays the genesis file through a pipe.
