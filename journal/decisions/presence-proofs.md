# Presence proofs before a handover skips a candidate

## The problem

A leader skips a candidate that it does not hear, and voters dispute the skip if that candidate responds to their pings. So a candidate that was silent only toward the leader
[cost an honest leader a view change](../bugs/seed-569-disputed-handover.md). The leader and the voters judged separately, and the candidate could show each another face. The same followed when only the leader had penalized it.

## Options

None but the last was built.

| Option | Objection |
| --- | --- |
| No dispute | A Byzantine leader then names any candidate, and its allies keep the lead |
| No skip | Each stopped candidate costs a takeover or a view change. With the ten largest validators paused, that is 27% of the stake |
| Voters report that a candidate runs | One Byzantine voter makes the leader hand over to a stopped validator. A threshold of 1/3 lets the candidate respond to slightly fewer voters before the handover, and to all after it |
| Voters report that it is absent, and the leader waits for a quorum | Every voter sends a message for each stopped candidate, and Byzantine voters can withhold theirs |
| **Voters forward the candidate's signature of a recent proposal** | One voter suffices, and none can lie. A voter without a timely signature gives up its dispute |

[The manual](../../docs/protocol/consensus.md#skipped-candidates) has the rules. The proposals carry the list in a bitmap that only a term's last block used, so no encoding of version 5 changes.

**Why an honest skip is not disputed.** The leader lists the candidate for a commit timeout. A voter waits half of that for the signature, and the other half covers its round trip to the leader. So at the handover, either the leader has the
signature and does not skip, or the voter's request has expired. This needs timely messages between the leader and the voter, as every other complaint does.

## Review

A model that had not written the first version found three faults by reading it. Each now has a test in `crates/consensus/tests/rules/presence.rs`.

| Fault | Fix |
| --- | --- |
| The leader ignored a proof unless the candidate was listed at its arrival. A candidate could connect for just that moment, and the voter's next request was still open at the handover | A proof counts if its block lists the candidate |
| A proof is valid for 200 ms, and the notice takes 300 ms. The leader announced the next candidate during each renewal, which restarted the notice, so a short term lasted 10 s | It announces nobody else while it renews a proof |
| Each request cost the candidate a signature, without a limit | 20 a second for each validator |

## Measurements

These also contain [the fix for invented notices](../bugs/invented-notice-blames-successor.md). 600 fresh seeds from 74,200,000 had no violation.

| `--reference --fault-spread-ms 2000` | Handoff p99 before and after, in simulated ms | Timeouts |
| --- | --- | --- |
| No fault, seeds 9110 and 9111 | 420 and 420 | 0 |
| `killed-random`, seed 9120 | 419 and 419 | 0 |
| `paused-largest`, seed 9120 | 496 and 496 | 0 |

Each pair's latencies and gaps are equal, so these runs show no cost while the leader hears its first candidate. They do not measure a skip, which costs each voter one request and, for a disconnected
candidate, delays the handover by at most a commit timeout while the leader keeps proposing.

## Limits

- A request that has expired stays so for the term. A Byzantine leader that lists a candidate throughout its term may thus skip it after any stall of half a commit timeout. Renewing the request would let a late response cross the handover again.
- A Byzantine candidate that proves its presence gets its term, and can waste it, as it always could.
- A chain under protocol version 5 keeps the old behavior.

The voting rules are unchanged. The model of consensus lets any validator lead, so it needs no change.
