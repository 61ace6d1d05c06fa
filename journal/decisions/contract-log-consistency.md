# The contract stores a root only with a consistency proof

## Problem

After a recovery with a loss, the contract of 0.5.0 verified transfers of both the lost and the recovered log until a report was mined. An expected-failure
test showed it with the logs `abc` and `aXYZ`. An [earlier attempt](../bugs/claim-replaces-conflicting-checkpoint.md) was discarded because each claim would carry a
consistency proof, which any other claim invalidates.

## Decision

`advanceCheckpoint(signed, consistencyProof)` is the only function that stores a root, and claims verify against any stored root. So a claim invalidates nothing, and nothing
invalidates a claim's proof. Receipts take a `log_size`. The response stays a complete receipt and gains `prefix`, because a node keeps no old checkpoint to put in its place, and
an optional `checkpoint` would have changed the type in every generated client.

The three functions with a signed checkpoint stay, as `advanceCheckpoint` with an empty proof. A deployed bridge is bytecode that calls them, and its governance can only change the
light client's address. A version that merely looked up the root was rejected: a caller may read `state_root` or the timestamp from a message that it takes for verified.

`acceptedCheckpoints` is gone. The highest checkpoint's log now contains every stored one, so a report needs no other.

## Handoff statements

A statement has a log size and root too. The limit for a handoff is 240,000 gas, and 0.5.0 used 239,105.

| Option | Gas | Verdict |
| --- | --- | --- |
| A consistency proof with each handoff, and its root stored | Estimated: 22,100 for the slot, and about 1,500 for each of 20 to 30 hashes | Above the limit. A pruned log or a competing checkpoint would also block handoffs, and so let trust expire |
| Compare sizes, and roots at equal sizes, without a proof | Estimated: 4,200 for two reads | Above the limit, and `aXYZ` passes |
| Ignore the statement's log | None | One log, but worse than 0.5.0: the recovered chain's handoffs renew trust, and the lost root stays claimable for ever |
| Ignore it, and refuse claims while the highest checkpoint's key is retired | None for a handoff, one read for a claim | Chosen |

The third row was the first plan. In 0.5.0 a lost receipt stops verifying when its key retires, and stored roots would have removed that bound without anyone noticing. With the
fourth, a later key must sign a checkpoint that extends the stored log, and only keys of the same history can.

A contract may still hold a lost handoff beside a recovered checkpoint of the preceding key. That handoff makes no entry valid, and it conflicts with the recovered chain's next one.

## Gas

`npm run gas`, on the vectors' log of 9 entries.

| Call | 0.5.0 | Now |
| --- | --- | --- |
| Deployment | 3,109,393 | 3,336,534 |
| First handoff; later handoff | 239,046; 239,105 | 238,742; 238,801 |
| Three handoffs | 585,391 | 585,086 |
| First checkpoint | 347,025 | 304,561 |
| A transfer under a new checkpoint | 308,705 | 261,938 + 41,080 = 303,018, in two transactions |
| A transfer under a stored root | 65,360, only for the highest | 41,080, for any |

Handoffs of a four-validator devnet cost at most 238,861 gas, and 239,165 in the contract of 0.5.0. A test holds the limit with every hash at `ff…`, the most expensive calldata.

## Costs

- The next proof starts at the stored size, so a contract whose size every node has pruned accepts no further checkpoint. The relayer therefore stores one in each epoch in which the
  log has grown, which about doubles its gas. It sends handoffs first, so with epochs shorter than its steps the claimants must advance the contract.
- Anyone can make a pending `advanceCheckpoint` revert by sending an older checkpoint first. Each attempt costs a checkpoint's gas and advances the log, and retired keys bound the lag to
  two epochs.

## Earlier contracts

The relayer tells releases apart by the selectors in their bytecode. It refuses those before 0.5.0, with no option to override that: an option would have kept the paths for a
contract that cannot halt, for one that needs every later statement in a report, and for a conflict that can only be logged.

## On real processes

`contracts/test/relayer-recovery.e2e.ts` recovers four validators from backups. The new contract and that of 0.5.0 follow the handoff whose `transcript_hash` field names the generation, and verify the deposit at the
reassigned position. A third contract, which had stored the lost root, refuses that deposit and is halted by a new relayer.
