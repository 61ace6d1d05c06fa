# One model of the staking rules, one backoff, and the replica's parts

## Problem

The simulator and `handoff-bench` each had a model of the staking rules, so each new rule was written four times, counting the ledger and the Python checker. The two had drifted.
The simulator accepted almost any rejection of a stake change, and knew neither displacements nor changes of owner. The benchmark's checker could not follow the replacement of a whole frozen set.

Four types were named `Backoff`, and six more sites doubled a delay by hand. The engine, the mempool and storage matched on `Action`. `Replica` kept seven loose values beside its components.

## The staking model

| Option | Result |
| --- | --- |
| Keep the simulator's | It reads blocks and placements, which the API does not serve, and lacks most rejections |
| Let the simulator depend on `handoff-bench` | The simulator would link the node, Tokio and the HTTP client |
| Put the model in `handoff-staking` | It could then share code with the rules that it checks |
| A crate that depends only on `handoff-types` (chosen) | Each caller reports entries, freezes and epoch starts |

`handoff-staking-model` is the benchmark's model with the simulator's replacement rule. What only one caller can see stays with it: the simulator predicts the suspensions from placements and
tracks bonded balances, and the benchmark checks the freeze positions. A fee is now predicted before its entry. The benchmark had derived three exemptions from the outcome.

The stricter check of rejections found no fault in 60 seeds and in the 173 scenarios that were run with it.

## The backoff

`handoff_types::Backoff` is a first delay and a limit. It keeps no state, because the callers store different things beside the count, and their jitter differs. Every delay keeps its value.

Three rules remain apart. The leaders' `TimeoutScale` is a factor that follows measured commits. A peer's penalty grows by a factor of four. A batch's timeout doubles within the client's overall timeout.

The eight protocol crates still have about 120 constants of type `Duration`. Most are the lifetime or the interval of one mechanism, beside the comment that explains it. Deriving them from fewer values
changes behavior, so it needs studies before and after, and was not tried.

## Transactions

`Transaction::get_kind` returns `System`, `Transfer` or `Application`. A transfer is still distinct, since it counts as one unit of a block and is valid in every protocol version.
The short form of a stored transfer moved from storage to `LogEntry`, with the same bytes.

## The replica

The timers, the unposted journal records and the early messages have their own types. Each of the 33 fields is now a component, or one of the genesis, the keyring, the options and the randomness.
Nesting the components in four groups would leave about 20 fields, but nearly every method uses the live epochs and components of several groups, so it would hide no dependency.

## Check

The simulator's trace hash covers the time and the bytes of every message. It was the same before and after:

| Change | Seeds | Trace hash |
| --- | --- | --- |
| The staking model, the transaction kinds, and the backoff in the DKG and the replica | 0 to 59 | `74d1696d5a5b5919` |
| The replica's parts | 100 to 115 | `03c18200ee45ff39` |

The hash does not cover the dialer, the stores or the client, and was not compared for the synchronizer's backoff.
