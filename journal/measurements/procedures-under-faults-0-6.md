# Recoveries, applications and the running upgrade, tested from the manual

The tester is a model that wrote none of the code. It read the manual and the code behind each promise, and then followed each procedure on real processes with a fault.
The programs were release builds of `c0aa443e` and of the upgrade base `0a364a3b`. It found no loss and no wrong answer, [one bug](../bugs/failed-export-left-its-summary.md) in `export`, and gaps in the manual.

## Method

Each run began with the genesis ceremony of 4 to 7 validators and an observer, on loopback and tmpfs. A Python client, written from the specification, sent a few hundred transactions a
second to random nodes and recorded each acknowledgement. At the end, it compared them with the log of every node, except that pruning runs read only the archive and exports only their `log_size`.
A seed chose the faults. The 32 cores had a load average of 190 to 320 from other work, so the times below are no benchmark. The scripts are not in the repository.

## Recoveries

81 runs applied 128 plans, of which 32 were lossless. Disks were restored from backups of different ages, emptied or left intact, with or without their witness and vote counter. Stragglers kept
running, or started before or after the others. `report` and `apply` were killed and repeated, nodes were killed after their start, and a second incident often followed before the first one's handoff.

| Runs | Also with |
| --- | --- |
| 19 | Nothing else |
| 16 | The key-value example |
| 8 | A running upgrade before the incident, with backups from before or after it |
| 8 | Remote signers |
| 8 | Joins, leaves and key rotations before and after the backups |
| 8 | A trusting period that expired during the outage |
| 6 | Only the observer's disk intact |
| 3 | The same with an archive, and validators that prune |
| 5 | Saved light-client states, updated afterwards by the command and by the TypeScript SDK |

- Of 316,500 acknowledgements, 18,470 were lost. Each of those preceded a plan with a `possible_loss`, and was at or above its `log_size`.
- An exchange ran `verify-entries --deposits` throughout, and rewound as its guide says. Its book always equaled the deposits in the final log.
- 26 stragglers stopped with a conflict, and rejoined from an empty directory. No node that had applied the plan stopped.
- All nodes of a plan were ready 4.8 s after their start in the median, and after 21.9 s at most.
- The five complete runs with light clients had only retained states, which all advanced. Two more runs, which the tester's time limit ended, had four states from the lost history or near its start.
  The command exited with 9 for all four. TypeScript threw `history_replaced` for three, and `missing_history` for one, since a state file has no saved handoffs.
- A light client that updated before `first_trusted_epoch` exited with 7, in two of four further runs that defects of the test scripts ended. The light client's page explains that, but the recovery page promised 9.

| Further runs | Procedure and fault | Result |
| --- | --- | --- |
| 24 | A sealed export of either application after a kill under load, aimed at each phase, with killed `--seal` commands | Each was lossless, covered the last acknowledgement and kept the supply. No sealed node ran again |
| 6 | `report` and `apply` on a full disk, with 4 KiB more after each failure. `handoff pay` ran before the incident and again after it | Each command completed, and each of 3,000 rows was paid once |
| 3 | The same with `--seal` and `export` | The seals completed. The export could not be repeated, which is the bug above. With the fix, it completed in one more run |

## Applications

The key-value example was built outside the workspace against the packaged crates, a Rust client likewise, and a TypeScript client from the packed SDK. The manual's commands worked on its devnet.
In one run, both SDKs wrote batches of 1.7 MB through a join and 16 faults: kills, pauses, empty and restored disks, and kills of all nodes. Every value, proof and receipt that they
read was right, also for keys with `/`, `%`, `?`, a NUL, a byte order mark and characters beyond U+FFFF. There and in the 16 recoveries, an independent replay gave the result of each of the Python client's writes.

The manual did not say how a crate depends on these, that it must copy the release profile to keep `overflow-checks`, or where the Rust SDK's types are. It does now.

## The running upgrade

36 runs upgraded one node at a time, with one return to the old program, and applied each of nine faults at each of four points: enough announcements, `selected`, `confirmed` and the switch.
The faults were a kill of one node, of the leader or of all, a power loss of all, a pause of a third, an empty disk, a restored disk, and the old program on one node or on all.
Six more runs had remote signers, and three had disks that filled during the activating handoff.

Every run activated version 6, and the 36 kept all 190,620 acknowledgements. An outdated node named the release that it needed, and caught up once upgraded. If all nodes went back before
`confirmed`, the chain continued under version 5. The old command's light client and audit followed the activation.

## Not tested

Standby nodes, object stores, bridges, partitions between running nodes, wrong clocks, and the loss of unsynced writes: a power loss here was a kill and the deletion of the witnesses.
