# Failures and leads without a reproduction

Models saw each of these once, or suspect it from the code. None has a script or a test yet.

## From the [unmerged speed work](unmerged-speed-work.md)

- The load of a 150-validator devnet collapsed twice and did not recover. The [fix of the overload collapse](overload-collapse.md) may cover it, but that run was not repeated.
- At 60,000 transfers/s with faults, commits stopped for 4.6 s. A run with 490 validators had one timeout. Stopped leaders caused gaps of 236 and 279 ms.
- A run of 0.4.0 reported violations of P2, probably because the next network replaced it during the check.
- Links that are too slow for the leader's traffic depose honest leaders. A switch at full load can lose shards.
- A leader that combines censorship with delays keeps its term at a p99 of 2.2 s. One that shows a few validators another handover can get its successor deposed.
- Just after a launch or a switch, `wait` can print an outdated list of missing validators.

## From earlier entries

- At 100,000 transfers/s offered, a node took 769 MiB and 30,567 transfers got no answer. That was not measured again.
- Many validators that return together stopped commits for 5 to 10 s ([mass restarts](mass-restarts.md)).
- A remote signer signs false checkpoints for a compromised node, and an application that omits `ProvenKeys::verify` exposes the group secret ([review](dkg-proof-review.md)).
- A validator can exhaust shared sync budgets, one unstaked peer can use all observers' sync budget, and a double-signer can evade evidence.

## From the code

- `Session::select_first_dealers` may panic in a large set. Two checks in `crypto/src/curve/point.rs` disagree on x = 0.
- With `checkpoint_interval_ms = 100` and round trips above 400 ms, no signed checkpoint may ever match a retained state.
- `Ready` may be signed before the record that covers its key is durable. Joins with invalid key proofs may saturate the executor.
- A second restart with the same `--trusted-hash` after a handoff's tail may find the trust expired.
- `journal/bounds` assumes that an overwrite needs no free space.
- A node keeps four unmatched checkpoints, so one whose execution lags further may publish none. `/proof` and `/receipts` wait 3 s, although `checkpoint_interval_ms` may be 60 s.
- A provider that sends short pages of handoffs slowly may delay an audit or a TypeScript light client. TypeScript took 103 s for 760 handoffs with four nodes, and 30 s for 539 with one.
- Validators with a third of the stake that keep answering `Busy` may block a snapshot's installation, and a sole peer's invalid page may end the check of its link.
- Deferred old entries do not count as missing. `wait --disk-removable` may time out on a large log. `recover report` may rewrite a lost `journal/bounds`, which ends the refusal to start.
- `add_evidence` may let a lower checkpoint replace the journaled proof of a higher one.

## Tests

- `a_leader_that_pauses_in_any_phase` once took 721 ms against its limit of 700, and `a_leader_cannot_take_the_next_term_as_the_standby_of_an_uninformed_successor` failed once. Both
  are deterministic, failed on trees that were not merged, and pass without a change. In the second, the faulty validator may have been the scheduled standby.
- `--reference --validators 20 --fault cpu-shortage` had one timeout in 2 of 64 seeds, so a changed message size can fail
  `honest_leaders_keep_their_terms_while_every_node_lacks_cpu_time`. In that study, the test build and the `memoize` build gave different trace hashes.
