# A restarted relayer never replaced its stuck transaction

## Symptom

A model tester found this at `6d5550b`. At a base fee of 140 gwei, every replacement was refused.

## Cause

The market's fees stood in for the unknown ones, so the pending transaction seemed to be at the limit, and the tip never rose.

## Fix

Until a replacement is accepted, the tip rises at the limit too.

## Cost and limits

That tip first stopped at a tenth of the limit. Another model tester showed that a market tip of that size then kept the transaction stuck. Lifting it whenever the
base fee was below the limit was wrong too: a third tester stopped the EVM chain and emptied its pool, and the call paid 180 gwei at a base fee of 17.5. The tip
now passes the tenth only after a new block has omitted the transaction at a base fee below the limit. A provider that keeps refusing while
blocks are mined can still raise one call's price to `--max-fee-gwei`.

## Test

"the tip rises at a base fee of 140 gwei" in `contracts/test/relayer-faults.e2e.ts` shows the bug. "the tip outbids a transaction that new blocks omit" and
"the tip does not rise while the EVM chain mines nothing" in `contracts/test/relayer-fees.e2e.ts` cover the two later cases.
