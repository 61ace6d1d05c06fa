# A new address replaced the current one at the freeze

A model tester let four validators without seeds announce new ports, delayed the handoff, and restarted two of them. They dialed only
the new ports, where nobody listened yet, and the chain stopped.

`publish_peers` kept one address for each identity, and the frozen set's came last. It now publishes the current and the next address,
and the network dials both while it has no connection. The tester's run passes.
`the_current_address_is_dialed_until_the_next_one_takes_effect` shows it.
