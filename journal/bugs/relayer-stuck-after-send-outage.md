# The relayer never resumed after an outage of sends

## Symptom

A model tester failed `eth_sendRawTransaction` for 40 replacement timeouts. With 0.03 ETH in the account, each later step failed
with "insufficient funds", until the contract expired.

## Cause

Since [an earlier fix](relayer-unknown-refusal-text.md), any unknown error raised the offer, and only a new nonce lowered it.

## Fix

An unknown error may be an outage or a refused replacement. Each step therefore sends the normal offer first, and the raised offer
only if that fails again. The raised offer stays within the balance.

## Cost and limits

A failing provider gets two sends in each step. If an outage ends between the two, that one call pays the raised tip, which is
limited to 9% of the balance.

## Test

"an update is relayed after an outage" in `contracts/test/relayer-fees.e2e.ts` covers both cases. The first timed out with the
previous relayer.
