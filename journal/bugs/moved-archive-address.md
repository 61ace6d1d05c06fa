# Nodes pruned on the word of an address's former holder

A model tester moved an archive to another address, and started its replacement at the listed one. The validators kept pruning while the replacement was down.

A seed's dialer kept the identity of its last dial, and did not dial again while any connection proved that identity. The address now belongs only to the
process that the dial reached, so a restarted seed is dialed again. A listed archive must therefore be reachable at its address. A name that moves
while the old process stays connected was [another bug](moved-archive-name.md).

`a_seed_that_restarts_at_another_address_loses_the_old_one` in `handoff-network` shows it.
