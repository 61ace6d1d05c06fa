# `--trusted-hash` did not resume a stopped chain

Model testers stopped a chain for longer than its trusting period, or recovered an old chain after two lost disks. A validator of an earlier
epoch never caught up with the runbook's hash, and the quorum needed it. Others found that a chain that stopped in a handoff's tail resumed for only that tail.

## Cause

A node with expired trust accepts only a snapshot whose checkpoint the trusted key has signed. Restarted peers offered only the snapshot on their disks.
The hash also matched only one epoch, so the trust expired again when old blocks entered the next.

## Fix

A start keeps the replayed state of its [journaled checkpoint](checkpoint-lost-at-restart.md), and offers it. The operator's trust passes to an
epoch that the node enters by old blocks.

## A stop before the epoch's first checkpoint

A chain can stop before its new epoch's first checkpoint, with too few shares in that epoch to sign one. The hash then authenticated no state. Signing the
checkpoint again after the start failed in that case, and accepting the previous key by default would let a leaked key forge the state.

The trusted statement names the new set. The lagging node now installs a state that members with more than 1/3 of that set report over their own connections.
The sync protocol has one more request for this. The node writes no snapshot before the first signed checkpoint, so a restart until then repeats the download.

## What remains

A model tester stopped a chain when only a quarter of the stake had entered the new epoch. Those nodes may all be faulty, so nothing authenticates their state, and the others
need the previous epoch's hash, as the runbook says. `a_trusted_hash_resumes_a_chain_on_which_a_quarter_of_the_stake_has_entered_its_epoch` is expected to fail.

## Tests

`stopped_chain.rs` of the simulator has each case. `a_trusted_hash_resumes_a_chain_that_stopped_before_the_first_checkpoint_of_its_epoch` failed before the attestations, and
`a_trusted_hash_does_not_accept_the_unsigned_state_of_a_quarter_of_the_stake` checks their threshold.
