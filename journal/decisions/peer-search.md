# Searching for peers during a stall

## Problem

A node could be connected only to peers that could not bring it up to date, and then waited there. A reading of the dialer showed three causes. It stops at the first address of a name that answers.
It refuses a validator that has rotated its key since the node's epoch, although that validator runs at the listed address. It never dials the addresses of genesis or of pending members once
the sets have changed. A straggler whose seed name first resolves to a host with a discarded history stays on that history, although one recovered peer would stop it.

## Options

| Option | Result |
| --- | --- |
| Always connect to every address of every name | A seed name with eight hosts takes an observer slot on each, for every node and for ever |
| Let each dialer move to its next address after a stall | It drops a peer that may be useful, changes which process counts as an archive, and misses rotated keys |
| Exchange addresses among peers | The useless peers would supply them, and it needs limits of its own |
| A separate search while no block arrives (chosen) | A current node does nothing, and the dialers are unchanged |

The search skips a name with one address at which a listed peer is connected, so a stopped network of 150 validators does not repeat its 11,175 handshakes. It remembers the process
at each other address, and dials again only after that connection has closed. It adds every session, since the other end may already have chosen it in the tie-break between two connections.

## Limits

The addresses of sets between genesis and the previous epoch are not dialed, since their number has no bound. Two processes with one identity behind one name replace each other's
connection: a listed one at each search, and a seed as soon as its dialer returns to the first address. With `limits.max_observers = 0`, the search keeps only validators.

## Tests

`a_search_reaches_every_address_of_a_seed_a_rotated_key_and_an_extra_address` covers the three causes in the network crate.
`a_node_without_seeds_finds_validators_that_have_all_rotated_their_keys` runs the second on real processes.
