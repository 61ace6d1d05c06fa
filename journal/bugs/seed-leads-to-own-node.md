# A seed that once led to the node itself was never dialed again

**Found by** a model tester. A new node's only seed was a load balancer, whose first connection went to the node itself. The node never got a peer.

**Cause.** The dialer ended when an address led to a process with the node's own keys.

**Fix.** It dials again after the usual backoff.

**Cost.** A node that lists its own address as a seed makes one handshake with itself about every 2 s.

**Test.** `a_seed_that_once_led_to_the_node_itself_is_dialed_again` in `crates/network/tests/mesh.rs`. The tester's script passes too.
