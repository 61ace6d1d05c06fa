# A claim erased the checkpoint that proved a lost log

## Symptom

A model tester found this at `6d5550b`. The relayer was down during a recovery with a loss, and then relayed the restored chain's handoff. A claim
followed before the next step. The contract accepted two transfers at one position and never halted.

## Cause

The claim replaced the stored checkpoint, which was the only record of the lost log.

## Fix

The contract keeps the last stored checkpoint of the previous epoch, and a report may select it. The relayer compares both, and also remembers a
stored checkpoint until a node has extended it.

## Cost and limits

The first checkpoint of each epoch writes three more storage slots, and a step fetches one more consistency proof from each node.

It remains open that a claim in the lost checkpoint's own epoch, or claims in two later epochs, erase it. A relayer that has read it then only
logs the conflict. Closing that needs a consistency proof in each claim, or storage for every checkpoint.

## Test

"a lost log is reported after a claim in the next epoch" in `contracts/test/relayer-restore.e2e.ts` shows it. "a lost log is logged after a
claim in the same epoch" has the open case as an expected failure.
