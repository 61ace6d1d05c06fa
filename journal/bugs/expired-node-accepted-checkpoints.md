# A node with expired trust accepted checkpoints

A model tester paused a validator for longer than the trusting period. It then served a checkpoint that a retired key had signed during the pause.

## Cause

The keys actor published every checkpoint with a valid signature, and knew nothing of the trusting period.

## Fix

Those checkpoints now pass through the replica, which applies the same check as for certificates. The archive publishes a checkpoint only once
its block has executed, so one at a far height cannot displace the others either.

## Test

`a_node_with_expired_trust_accepts_no_checkpoint`.
