# The relayer, and halting the contract

Release 0.3.0 had helpers for relayers and no program. Its contract reverted on a conflicting proof and then went on accepting
whichever fork it had seen first. A handoff cost 221,044 gas, and the tests' limit was 225,000. Since the contract stores every
epoch's commitment, a handoff costs 238,735 gas, and the limit is 242,000.

## Halting

A revert stores nothing, and `verifyCheckpoint` must not return normally for a conflicting proof, because callers pay out when it
returns. So a halt needs functions of its own, which take both proofs. The flag shares the slot of `progress`: a handoff now
costs 221,556 gas, and the deployment 2,770,456.

The difficulty was which keys may report. The contract stores two.

| Option | Cost for each handoff | Result |
| --- | --- | --- |
| Only the two stored keys | None | A forger retires the stolen key with two handoffs in one call, and can never be reported |
| Store every key | About 17,000 gas more for a new slot (calculated) | Over the limit |
| Any retired key, through the chain of `previous_hash` | None | Unbonded validators could halt every bridge at no cost |
| The same, for one trusting period | None | Chosen |

A forger can still outrun a report by appending more statements than one transaction can list, at about 150,000 gas each.

## The relayer

- **No state file.** The contract has the epoch and the EVM node has the nonce. A file could only disagree with them.
- **No second verifier.** Each node's offer is simulated against the contract at one pinned block. That also works for 0.3.0
  contracts, and it tells a valid conflict from a node's invention without any local trust anchor that could expire.
- **Every node on every step**, not failover. Failover never sees a conflict, and stays with a node that answers but is behind.
- **Epochs are checked before the simulation.** The contract skips old handoffs, so a node that replays one would pass the
  simulation and cost a transaction on every step.

One bug was found by the test of replacement. Anvil estimates gas on the pending state, where the transaction to be replaced has
already done part of the work. The replacement ran out of gas, and the contract stayed at its epoch. The estimate now names the block.

## Measurements

One run of `HANDOFF_COUNT=50 npm run test:relayer`, with Anvil 1.7.1 and four validators at one-second epochs, on a busy 32-core machine. Both
contracts were followed at once. Each lost a node and an RPC provider, had its relayer killed, and then had two relayers for a while.

| Contract | Handoffs | Transactions | Highest gas of a single handoff |
| --- | --- | --- | --- |
| Current | 55 | 69 | 221,616 |
| 0.3.0 | 55 | 68 | 221,104 |

That took 66 s. Transactions exceed handoffs because the competitors poll every 200 ms and do not coordinate.

## One worker for each provider

Release 0.4.0 used the provider with the highest block, and tried the next only after an exception. A review found that a provider could
fail without one: by listing no events, discarding transactions or serving another network. It also found that the relayer cached the
last statement on which a node and the contract agreed, and so missed a chain that was restored to an earlier epoch.

| Option | Result |
| --- | --- |
| Detect each failure, then fail over | Not built. Every silent failure needs a rule of its own, and the list has no end |
| Merge all providers' reads, and broadcast one transaction | Not built. One provider's gas estimate, nonce or event still spoils the result |
| An independent worker for each provider | Chosen. Workers read the nonce at the block that they simulated, so only one of their transactions is paid for |

The 14 cases of `contracts/test/relayer-faults.e2e.ts` all failed with the old program, 13 of them by a timeout of 60 s, and pass now.

- **No cached agreement.** Simulating a node's statement for the contract's latest epoch compares the whole history in one call, because
  statements form a hash chain. Events are read only while some node differs, one window further back in each step.
- **A revert needs data.** viem reports error -32603 as a revert, which made the relayer conclude that the contract cannot halt. That
  conclusion now comes from the bytecode.
- **Fee headroom.** A transaction at the fee limit cannot be replaced at any tip. Letting reports exceed the limit would break the option's
  promise, so updates stop at 90% of it. Behind an older transaction at the limit, a report takes the next nonce. With several providers
  that can add a second report, which reverts.
