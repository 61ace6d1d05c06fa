# One failed send kept the relayer from halting the contract

## Symptom

A model tester answered the first send of a report with HTTP 503. With 0.03 ETH in the account, every retry failed with
"insufficient funds", and the contract accepted two transfers at one position.

## Cause

The failed send was recorded as a pending update. A report outbids an update with all of `--max-fee-gwei`, and no offer was limited
by the balance. An update that really was pending blocked a report in the same way.

## Fix

A failed send is [no longer recorded as pending](relayer-stuck-after-send-outage.md). A raised offer is limited to 90% of the balance.

## Cost and limits

Each send needs one `eth_getBalance`. An account that cannot pay the market's fee still gets "insufficient funds".

## Test

"a report halts the contract after one failed send" and "a report replaces a pending update within the balance" in
`contracts/test/relayer-fees.e2e.ts` timed out with the previous relayer.
