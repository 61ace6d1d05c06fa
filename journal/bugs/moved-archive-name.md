# Pruning misses a move of an archive's DNS name

**Symptom.** A model found this by reading the code. After an archive's name moves to another host, the previous host's confirmations still permit
pruning, so the new host may never get those entries.

**Cause.** A seed's name is resolved only for a dial, and no dial happens while its connection lasts.

**Fix.** A connected seed's name is looked up every 5 s. The connection counts as the seed only while the last look-up has returned the dialed address. After four
consecutive look-ups without it, the name is dialed again, and the previous connection closes unless its peer is otherwise listed. So a name that rotates among hosts opens no further connections.

**Cost.** Pruning waits while the name does not resolve. A move goes unnoticed until the next look-up that shows it.

**Tests.** `a_seed_loses_its_name_when_the_name_moves_to_another_host` and `a_seed_keeps_one_connection_while_its_name_rotates_among_hosts` in `crates/network/tests/mesh.rs`.
