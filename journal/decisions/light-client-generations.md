# Light clients order histories by generation

## Problem

After a recovery with a loss, a light client could not tell the recovered history from a fork. One host that still served the discarded history
[stopped clients of the new trusted hash](../bugs/resumed-history-stops-trusted-hash.md), and a client on the discarded history got evidence but no position to resume from.
That entry shows that no client rule can separate the two cases without new signed input. A statement's `transcript_hash` now commits to a generation, and nodes serve the preimage.

## Rule

A lower generation is ignored, an equal one is a fork, and a higher one that conflicts with the state is `history_replaced`. The first design applied this to the first two handoffs
that differ. Four counterexamples changed it. The second came from a failing test, and the others from reasoning.

| Counterexample | Change |
| --- | --- |
| A client's checkpoint is lost, but none of its handoffs. The recovered handoff then extends its chain, and only the checkpoints or logs conflict | Every kind of conflict is ordered, by the generations of the two histories |
| A recovery interrupts a DKG, so both histories can have one key for the next epoch. A peer serves the recovered handoff with a discarded checkpoint or handoff of that key. That is a fork in one generation, and stops every client for a trusting period | A handoff proves its generation only from `first_trusted_epoch` on |
| Generation 20 continues the history that generation 10 discarded. The first differing handoffs have 0 and 10, so a client on 10 ignores the real chain, and one on 20 stops | A history has its highest proven generation. A fork is verified up to the first handoff that claims it |
| A client takes a checkpoint of the recovered chain before its first handoff. Its state has generation 0, and conflicts with a discarded provider | All providers below the highest generation are dropped before any conflict counts |

The failing test was an accident. `TestChain` seeded every DKG alike, so all histories had one key, and discarded checkpoints verified under the recovered handoff.
It now has `dkg_seed`, and one test shares a key on purpose.

## `log_size`

The newest generation's `log_size` is too high after two recoveries, and for a client on a sibling generation. The client takes the lowest on both paths to the common ancestor.
A generation without a handoff has no preimage, and the last common handoff's `log_size` is then the bound. Serving the whole lineage with each handoff would make it exact, but multiplies
a page by the number of recoveries, for a case that needs two recoveries within one handoff.

## Withheld preimages

A handoff without its preimage looks like generation 0.

| Option | Result |
| --- | --- |
| Require the transcript as a proof of generation 0, and treat an unproven generation as a fork | Rejected: any peer could stop clients by replaying a discarded handoff without it |
| Take the absence at face value | Rejected: a client that stored a recovered handoff without its preimage, as 0.5.0 does, reports a false fork or replacement |
| Treat a preimage as self-authenticating, and take it from any provider | Chosen. The client asks at its first call and before it decides a conflict. A withholder only lowers its own rank, which silence would do too |

This costs one request to each provider in a process's first call, while the newest saved handoff has no preimage.

## TypeScript

That client took the first valid proof, so it verified lost receipts from a discarded host although its second node had the recovery. Running the Rust algorithm would verify a long catch-up
once for each node, in JavaScript. It now verifies the other nodes' checkpoints from the candidate state, as CometBFT's witnesses do, and repeats the call if one proves a higher generation.
Each call costs one more request for each node, and a signature and a consistency proof where the checkpoints differ. It keeps no proven prefixes, so a missing proof of a shorter log makes
that node uncompared instead of failing the call.

## What remains

- Until the recovered chain reaches `first_trusted_epoch`, a client that sees both histories stops with evidence. Nodes could withhold checkpoints meanwhile, but that client would then follow the
  discarded history, and a wrong answer is worse than a stop.
- A key that leaks within the trusting period can now lead a client that has not passed its epoch to a forged generation, although other providers contradict it. Before, that client stopped.
  The guarantees already assume that such keys stay secret. A client beyond that epoch never moves.
- `min_conflict_timestamp_ms` stays for conflicts within a generation, because recoveries by 0.5.0 have no generation, and a trusted hash must be able to resolve a real fork.

## Tests

`crates/client/tests/light_client/generations.rs`, `clients/typescript/test/generations.test.ts` with `vectors/generations.json`, and `crates/cli/tests/api/replaced_history.rs`.
