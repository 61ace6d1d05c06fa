# A test's node found its reserved port in use

A model saw `a_node_that_cannot_write_its_vote_counter` fail once in this way, beside other clusters.

The port allocator probed each port with a listener. A process that another thread is spawning holds a copy of every socket until its `exec`, so the port
could stay in use after the probe had closed. The probe now binds without listening, which excludes no other socket.
`an_address_can_be_bound_while_another_thread_spawns_processes` failed within 0.2 s before. The original failure did not recur, so this is its likely cause and not a proven one.

The benchmark's tests also released their ports before their nodes had started. They now keep them.
