# A validator resumes only with a witness or a confirmation

## Problem

Model testers forked the chain by [restoring a quorum from machine snapshots](../bugs/simultaneous-machine-snapshots.md). Such disks equal those after a power loss, and
validators resumed from a power loss by themselves. Each earlier fix gathered more evidence from peers, and the wait for that evidence [stopped an intact quorum for 30 s](../bugs/intact-quorum-waits.md).
The impossibility proof has one premise that can be dropped: that a power loss needs no operator.

## Options

| Option | Result |
| --- | --- |
| Longer waits | Any finite wait forks if the node with the evidence stays away for longer |
| Resume if more than 1/3 of the stake answers as witnessed, confirmed or running | This was the plan. The model forks it in 10 steps at four validators with no Byzantine stake |
| The same with a quorum of answers | It forks in 6 steps beside one Byzantine validator |
| The same, counting only answers that follow the sender's timeout | It is safe exactly if answers + quorum > validators + Byzantine, in all six combinations at four validators. So a fraction a tolerates less than a − 1/3 |
| **Only the validator's own witness or confirmation** | No fork in 71,515 states without a Byzantine validator, 6,679 with one, and 186,267 at five validators |

The wrong guess was that one current validator in every quorum suffices, because it would report its lock. It may not have the lock yet: a lost commit vote stays in the network, and
that validator's later vote completes the certificate. A sound version needs the fence, an abandoned term of T + 2 for lost prepare votes, and a separate resumption for each live epoch.
At 1/2 it would tolerate 1/6 of Byzantine stake, and at 2/3 it is redundant, since that quorum commits the nonce. So the rule was not built.

**Cost.** If 1/3 or more of the stake reboots at once, the operators must confirm until a quorum is current. The planned rule needed 1/3 of the stake, and none if that much kept running.
`max_unwitnessed_downtime_ms` restores the earlier behavior for young records. It is off, because it forks a quorum of backups of that age.

## The witness

| Question | Choice | Why not the alternative |
| --- | --- | --- |
| Content | The last voted round, abandoned term and lock round of both live epochs | The vote counter's epoch and round do not rise with a commit vote |
| Comparison | The record is not behind in any value | Equality fails after a kill between the sync and the write |
| When | After each sync, only for keys that have recovered | The model forks a write at the start, and one after the signature |
| Name | Identity key and genesis hash, with the directory's device, inode and creation time inside | With a name by path, a key that moved to another directory would leave the first one witnessed |
| Location | `/dev/shm/handoff-UID`, checked for owner, mode and tmpfs | systemd's `RuntimeDirectory` is unknown to `keys generate` and `recover apply`, which write witnesses too |
| An unusable directory | The node runs without a witness, and warns | Exiting would let any local user stop a node by creating that directory |
| Remote signer | A witness if its progress is not behind, and its boot id differs | One machine's backup restores both records. A signer that is ahead does not imply `--restored`, because both sync a vote concurrently and a power loss can leave it ahead of an intact node |
| Memory snapshots | A file that a udev rule rewrites | The generation id is not readable without root, and a listener in the node misses an event while it is stopped |
| Confirmation | A file in the data directory with the run's random id | An HTTP route is open to any client, a signal is sent by log rotation, a socket breaks copies of the directory, and a flag stays in a service file |

## A launch, a joiner and an upgrade

`keys generate` writes the first witness, so a launch and a joiner's first run need no confirmation. They do if the machine has rebooted since, or the directory was copied.
Trusting every empty record at height 0 was rejected: a quorum that boots from images from before the launch would start the chain again with the same keys. A time window only bounds that.

An earlier release leaves no witness, and its vote counter may be restored with the disk. So the first start after an upgrade needs a confirmation.

## What remains

- A witness cannot know that its key signs on another machine. Binding it to the key file's inode would miss a copy, and would lose the witness at each `keys add`. The manual says to delete the old directory.
- The udev rule has not run on a hypervisor, and the container commands have not run in a container. A test changes the generation file under a running node.

[The measurements](../measurements/witnesses.md) have the times.
