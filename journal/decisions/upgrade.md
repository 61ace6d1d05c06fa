# Carrying 0.3.0 chains over

## Problem

The pipelined protocol replaces 0.3.0's consensus, and a chain may be stopped by SIGKILL in any phase. A block can then
be committed on one node, certified on others and unknown to the rest, and nodes can be in different epochs.

## Design

| Option | Verdict |
| --- | --- |
| Require a clean stop in phase `active` | Not built: 0.3.0 has no way to stop every node at one height |
| Run the old consensus until the next switch | Not built: it keeps two protocols in the product |
| Treat 0.3.0's rounds as term 0, and its certificates as prepare certificates | Chosen |

No block is rewritten. `types/src/legacy.rs` converts the safety record and reads old commit proofs. The first timeout
certificate after the upgrade then preserves every committed block, as `docs/protocol/safety.md` shows.

## Test

`scripts/test-upgrade.sh` runs the promise checker over a real 0.3.0 devnet: 7 validators, 200 transfers a second and
churn in every 2 s epoch. These are the passing runs, of unreleased dev-profile builds on a heavily loaded 32-core machine:

| Kill point | `active` | `frozen` | `key_committed` | `switch` | `lagging` |
| --- | --- | --- | --- | --- | --- |
| Runs | 6 | 6 | 13 | 11 | 6 |

Every node served reads 1.7 to 5.5 s after the restart. One run at each point included 0.3.0's TypeScript client and
contract, and all included its CLI. Twelve more runs failed, each through a fault of the test:

- Ten: the checker did not know `unknown_account`, or counted the reading of a node's stored state as part of the outage.
- One never reached `switch` in 16 attempts, because the nodes store the switch almost together. Some attempts now kill
  a minority first.
- In one, churn removed the only node that 0.3.0's `audit` was using. Such a command is now repeated.

A switch that is certified but committed nowhere is not confirmed by any run, so `consensus/tests/rules` scripts it.

## Review

A model-written review of the new protocol found these before its release. The first four have tests that fail at `e7032ea`.

| Fault | Effect |
| --- | --- |
| A proposal with the highest timestamp | An overflow aborted every validator in the next term |
| A leader fills the block tree and hands over | Its successor repeated one proposal forever |
| A timeout pruned the ancestors of a block that it kept | A late certificate stopped the chain |
| A last block just before a timeout certificate | The next honest term was lost |
| Votes for unknown blocks | Each cost an aggregator a pairing |
| Stake changes after many transfers | Queueing took quadratic time |
| An aggregator replays old signers | It was never replaced |
| A relay duty repeats one recipient | Each node sent it 256 copies |
