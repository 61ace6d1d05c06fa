# With slow DNS, a node never connected to its signer

A model tester found this. While the first name server was down, every attempt ended with `no handshake within 3s`.

**Cause.** The lookup took 5 s and ran inside the handshake's timeout.

**Fix.** The timeout starts after the lookup, which the resolver limits, as for peers.

**Test.** `a_lookup_may_take_longer_than_the_handshake_timeout` shows it.
