# The logs of two providers were not compared

## Symptom

A model tester found this at `6d5550b`. Two nodes had different transfers at position 1, and one had the higher checkpoint and the longer
log. `verify-balance` and `light-client` reported nothing.

## Cause

The client requested a consistency proof only between the trusted log and a log that it was about to rely on.

## Fix

Before the client adopts a checkpoint, it asks that checkpoint's provider for a proof from each shorter log that another provider has
proved. A valid proof of another prefix is evidence. A provider that withholds a proof is skipped.

## Cost and limits

An update makes one more request for each distinct shorter log. Requiring every proof was rejected on paper: anyone could then block a
client of pruning nodes by replaying an old checkpoint. So a missing proof is tolerated up to the trusted log size, and `pruned` is
tolerated by a client without a trusted log. A provider with a stolen group key can use that to withhold the evidence.
[A later fix](withheld-consistency-proof.md) removed the first exception.

## Test

`the_longest_log_must_extend_the_logs_of_the_other_providers` in `crates/client/tests/light_client/` failed before the fix.
