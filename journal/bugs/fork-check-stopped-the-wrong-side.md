# The fork check could not tell which history was discarded

**Found by** model testers, with four equal validators after a recovery with a loss.

- With one validator down, a node in a discarded later epoch still served a discarded entry after 44 s.
- If the stopped validator returned with an empty disk and copied that history, the two intact validators stopped.
- A quorum that restored a discarded earlier epoch stopped the remaining nodes.

**Cause.** The check compared only stake and epochs. A discarded history can be ahead or behind, so [every threshold](fork-check-stopped-intact-validators.md) was wrong for one case.

**Fix.** Only a quorum advances a history, so a discarded one ends before the recovered one hands off. More than 1/3 of the stake stops a node if their history has advanced since that
node's last block. A history that ended before the node's epoch began stops nothing. Otherwise, or if the deciding timestamp is ahead of the node's clock, the earlier thresholds apply.
The timestamps need no signature, because each counts only with its sender's stake.

**Rejected.** A comparison with the stake that is known to agree would stop the first intact node that starts. Refusing requests while contradicted would suspend the intact nodes too.

**Limits.** A node that reaches at most 1/3 of its epoch's stake on the recovered chain keeps running, because Byzantine validators with a leaked key can send the same.
`a_node_on_a_discarded_history_stops_beside_one_intact_validator` is therefore marked `should_panic`.
A discarded history that a quorum resumes becomes the newer one. So does one whose chain time was ahead, if the clocks pass that time while the recovered chain is stopped.

**Tests.** In `crates/sync/tests/sync/catch_up.rs`: `a_node_in_a_discarded_later_epoch_stops_while_another_validator_is_down`, `half_of_the_stake_in_a_discarded_later_epoch_stops_no_intact_node`
and `a_quorum_in_a_discarded_earlier_epoch_stops_a_node_only_once_it_has_resumed`. As an expected failure, the first had the very input for which another test forbids a stop.
Its recovered history now begins after the discarded one has ended.
