# Changing the execution rules of a running chain

## Problem

A review of 0.4.0 found faults whose fixes change what a block does: entries that paid no fee, owner changes that split a validator's
identity, and four ways around the stake limits. At an upgrade, nodes have executed and acknowledged different heights, and each replays
its journal from its own snapshot. A block must have the same result on all of them.

## Activation

| Option | Verdict |
| --- | --- |
| The height at which a node first runs the new program | Wrong: it differs between nodes |
| A height or epoch in the configuration | An extra step, and one typing error forks a node |
| A command in a block, with a flag in the state | A leader can omit it, and a new chain starts under the old rules |
| A range of terms, as for 0.3.0 | Term 0 was free then. 0.4.0 uses every term of every epoch |
| **A flag in the payload's encoding** | Chosen. The block's hash covers it, it needs no state, and voters refuse a payload without it |

The flag is a bit in the byte that was the command's `Option` tag, so payloads keep their size. An empty payload has no flag, because
consensus recognizes it by its hash. So the rules for an empty block can never differ between releases.

The test of exact replay runs 12 random workloads of 400 steps with every action. The 0.4.0 code computed their state roots before any edit.

## Fees

A transaction that could not pay got a rejected entry for nothing, so one fee bought 10,000 entries. Execution now applies the admission
rule before each transaction, and skips what it refuses. The id stays out of the replay window, so ids are now inserted one at a time.

Entries keep their bytes, so the fee cannot be stored in them. It is derived from the entry and from a history of the fee by epoch. That
ruled out one design: a validator that has used its free entries cannot fall back to paying, since the entry would not show which applied.
It is refused until its allowance refills. An allowance for each epoch was rejected, because a stalled handoff would never renew it.

## Owners

| Option | Verdict |
| --- | --- |
| Require the checksummed form | It detects typing errors, but not a lost key or another chain's account |
| One action with both signatures | `set-owner --new-owner` would stop working, and both keys must meet |
| **An offer and an acceptance** | Chosen. The acceptance is free, since a new key has no balance |

0.4.0 matched a validator across sets by account, and else by identity key. The old account can join again, and the keys can rotate, so
neither identifies it. An id in `Validator` would change the set's hash. The state now maps each changed member of the three live sets
to its present owner. The same fault had four more instances: the old key kept voting, a `remove` missed the validator, an owner change
erased inactivity, and the old account could register keys that were still in use.

## Stake limits

- **Withdrawals in turn** discarded 30 transcripts. Counting the 5 s from the latest restart fixes that only while a DKG takes less than 5 s,
  so the wait doubles instead. Waiting as long as the handoff's age would make the second absent joiner wait an hour if the first took an hour.
- **Displacement** spared every member with a pending change, and then needed a limit at the mean so that this exposed no large member. One
  member of stake 10 could so block every join. Any rule that spares it displaces a member of 100 instead. Now only a join that no freeze has
  included is spared. Other pending changes of the displaced member are superseded, as by a `remove` or its own leave.

## The emergency freeze

`freeze-now` sets a field that the next block's ordinary freeze step reads. Freezing inside the deciding block would have needed a second
place that freezes, with transactions of one block on both sides of it. The cost is one block interval.

## Revision 4

The rules above are revision 3. Revision 4 corrects them, including the choices on displacement and on free entries, and has its own payload
flag. `RulesVersion::Current` and `is_current` are gone: an application that used them would have replayed its blocks differently after
each new version, without any error. The code of `6d5550b` computed the state roots of 12 more random workloads before any edit.
