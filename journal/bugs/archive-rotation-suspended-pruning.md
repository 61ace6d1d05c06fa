# An archive's key rotation suspended pruning

A model tester rotated an archive's keys and removed the old ones. Every node that listed the archive then stopped pruning.

The network learned the identity behind a configured address only when it dialed. A connection survives a rotation, so the queries kept going to the
removed key. Each update of the routes now replaces an identity that the seed's connection no longer proves.

`a_seed_keeps_its_address_after_a_key_rotation` in `handoff-network` shows it.
