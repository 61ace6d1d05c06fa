# Splitting the ledger into epoch, chain and application

## Problem

One type held accounts, staking, the handoff phases, the log and the replay window. The engine and the catch-up code named it
directly. The handoff rules were in three crates: command checks in `types`, transitions in `ledger`, and the trusting period in
both the replica and `sync`, which disagreed by one millisecond about its end.

## Decision

| Crate | Owns | Interface |
| --- | --- | --- |
| `epoch` | Phases, command checks, preferred leaders, the trusting period | `EpochMachine::apply_block` returns an `EpochTransition` |
| `chain` | The log, the replay window, manifests and chunks | `Chain`, `Snapshot`, the trait `Application` |
| `ledger` | Balances and staking | Implements `Application` |

The freeze precedes a block's transactions and the command follows them, so `apply_block` calls back into a `BlockExecutor`.
The order is then written once, in the state machine. `EpochState` stays in `types` as plain data, because the DKG, the API and
the simulator read it without needing the rules.

| Option | Why or why not |
| --- | --- |
| `Chain<A>` | Not built. The parameter would reach every message that carries a snapshot, in every actor and in `sync` |
| **`Box<dyn Application>`** | One indirect call for each transaction. Only `open_engine::<A>` and the two constructors of `Chain` name the type |
| A generic transaction body | Not built. It would reach blocks, consensus, storage, the API and the light clients |

The state root of 0.3.0 covers the chunk ids, and a stored checkpoint signs that root. An application therefore has the three
kinds of chunk that the ledger had: one value, a queue and a table. For the same reason, the leader preference is appended to
the epoch state's encoding only if it is not the default.

## Cost

`ledger_benchmark`, before and after the split, alternating, on a machine with a load average of 30:

| Arguments | Measure | Before | After |
| --- | --- | --- | --- |
| `100000 4000 10 reads` | Instructions in `execute_block`, by Callgrind | 1,515,008,371 | 1,515,083,538 |
| `100000 4000 40` | ns per transfer: median (range) of 5 | 2,070 (1,538 to 2,412) | 2,018 (1,518 to 2,364) |
| `2000000 40000 10 reads` | The same | 3,862 (2,872 to 4,705) | 3,895 (3,721 to 4,532) |

The times vary more between runs than between versions. Callgrind runs SHA-256 without its CPU instructions, which inflates both
counts, but the difference is two instructions for each transfer.

## Decoding limits

Strings, lists and commands in a payload are refused while they are decoded. The first guess was that no stored data could exceed
those limits, since voters check them. But 0.3.0 appends a block to its journal before it verifies the payload, so a Byzantine
leader could have left one there. The journal skips such a block at start. It has no honest vote, so it cannot commit.

## Limits

`Action`, `Outcome` and `Refusal` are common types, so another application can only reinterpret the existing actions. The CLI
is written for the ledger. [A later entry](key-value-application.md) covers the node and its HTTP API.
