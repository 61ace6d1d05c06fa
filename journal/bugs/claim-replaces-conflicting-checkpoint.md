# A claim erased the checkpoint that proved a lost log

## Symptom

A model tester found this at `6d5550b`. The relayer was down during a recovery with a loss, and then relayed the restored chain's handoff. A claim
followed before the next step. The contract accepted two transfers at one position and never halted.

## Cause

The claim replaced the stored checkpoint, which was the only record of the lost log.

## Fix

The contract keeps every checkpoint that it has verified, and a report may select any of them. Each step of the relayer compares the last four,
and four more of a repeating scan. A first attempt kept only the last checkpoint of the previous epoch, which a claim in the same epoch, or claims
in two later epochs, still erased.

## Cost and limits

A claim under any checkpoint but the highest stored one writes three new storage slots, and a step fetches up to eight more consistency proofs from
each node. A new relayer needs one step for every four checkpoints after the lost one.

In `npm run gas`, the first checkpoint takes 347,025 gas instead of 279,675, a handoff 239,105 instead of 238,735, and deployment 3,109,393 instead
of 3,036,962.

## What remains

The contract accepts both histories until the report is mined. A claim carries a signed root and one inclusion path. If the restored log is the longer
one, they do not in general show whether it extends the stored log, so a contract that refuses it must refuse honest claims too. Only a consistency proof in
each claim would tell them apart. That would break the calls of every released bridge, and any other claim that is mined first would invalidate the proof.

An attempt confirmed that. Its contract accepted another log size only through a new function that takes a consistency proof. It refused the restored log, but also the
documented call for the honest extension of `abc` to `abcd`, and the specification's scenario "an earlier checkpoint verifies and changes nothing". Every bridge would thus
fail from its second claim on, without any fault, so the attempt was discarded. It also still accepted lost receipts until the report.

A contract from before 0.5.0 keeps one checkpoint, and has no upgrade path. Once a claim replaces that checkpoint, the relayer can only log the conflict.
No release can change that bytecode or restore its storage, and anyone can send the claim, so only a new deployment fixes it.

## Test

"a lost log is reported after a claim in the same epoch", "… in the next epoch" and "a new relayer reports a lost log in claim … of 20" in
`contracts/test/relayer-restore.e2e.ts` show it.
Two tests in `contracts/test/conflicts.test.ts` show the remaining cases as expected failures.
