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

## A stop with at most 1/3 of the stake in the new epoch

A model tester stopped a chain when only a quarter of the stake had entered the new epoch. Those nodes may all be faulty, so nothing authenticated their state.

The statement commits to the log at the transcript's block, but not to the switch or the tail. It does name the new set, and a key that is in that set has not retired.
A node that has executed the transcript now asks the attesting members for blocks, in turn. It accepts a page if the unretired signers of its certificate are a quorum of the old set by
themselves, and hold more than 1/3 of the new one. Nodes that are further behind then follow by attestations or a checkpoint.

Renewing the whole trust in the old epoch was rejected on paper: leaked keys could then forge the tail of a chain that never stopped.

## What remains

If the certificate needs the key of a leaver, or a rotated key, the operators still need the previous epoch's hash. Suppose that the keys of more than 1/3 of the stake retire and leak. Their holder can
complete a commit certificate for a tail that the others abandoned, or, with more than 2/3, for any tail. The trusted statement is the same in both cases, and the only witnesses may be faulty, so no
message tells them apart. With fewer retired keys, the remaining validators could in principle certify the tail again, which has not been built. A model tester saw one leaver of four block the resume.
`a_trusted_hash_resumes_a_chain_whose_last_blocks_retired_keys_certify` was expected to fail. A [state hash](../decisions/trusted-state-hash.md) has since fixed it, and replaced both proofs above.

## Tests

`stopped_chain.rs` of the simulator has each case. `a_trusted_hash_resumes_a_chain_that_stopped_before_the_first_checkpoint_of_its_epoch` failed before the attestations, and
`a_trusted_hash_does_not_accept_the_unsigned_state_of_a_quarter_of_the_stake` checks their threshold.
`a_trusted_hash_resumes_a_chain_on_which_a_quarter_of_the_stake_has_entered_its_epoch` failed before the blocks were accepted, and `crates/epoch/tests/epoch/trust.rs` checks which signers count.
