# A test of the standby procedure on real processes

A model that wrote none of the code followed the manual with four validators on one host, with 10 s epochs and release binaries. One validator had a remote signer and a standby.
Four clients sent transfers, two of them through that validator's nodes. The host was busy, so no time was judged.

## Faults

Each of the first four rows ran with all validators, and again with one stopped, so that every commit needed the vote under test.

| Fault | Result |
| --- | --- |
| `signer promote`; SIGKILL of the active node; SIGSTOP and a later SIGCONT | The other node took over, and the replaced one became a standby |
| The same three within 0.1 s of the scheduled freeze | The handoff completed. With all validators, the pause was shorter than the lease timeout, so the lease stayed |
| SIGKILL and restart of the signer 0.02 to 0.28 s after the start of `promote`, 18 times in total | The chain continued. Once, `promote` exited with 4 although the lease had moved |
| SIGKILL of the active node and the signer together | The standby took over after the signer's restart |
| The standby starts 74 blocks or two epochs behind, and every node that has those blocks is stopped | It took the lease, and did not recover. A plan from its `--intact` report had `is_lossless: false` and named the certificate without blocks |
| After the two epochs, one validator with the blocks returns | The standby fetched them. It voted after `confirm-intact`, since a signer on its host is no witness |
| `recover report --intact` on the replaced node | Refused |

After 29 handoffs, all five nodes had each of the 6,052 acknowledged transfers at its position, and none reported conflicting votes.

## Can a standby vote without the blocks?

A prepare vote needs the payload of every block from the committed head on, and journals them, so an inherited last vote does not skip that. A commit vote needs only a certificate, on any node.
The standby does inherit a lock without its blocks. The prepare quorum holds those, and the replaced machine counts as one of its disks.

## Findings

- The runbook's recovery did not mention standbys. A standby takes over when step 1 stops the node, and a plan refuses the reports of both nodes. The step now covers both.
- From the code, and not reproduced: the check of `--intact` compares only the highest round of the two records. It misses a commit vote that the new node signed in a round which the replaced node's
  record had reached. The runbook already forbids `--intact` after a vote elsewhere. An exact check needs the signer's lock in its status, which is a change of the protocol.
- If the registered address leads only to the standby, that node warns that its own validator is missing, although the active node votes.

Not tried: separate machines, a power loss, a replaced or restored signer record, a key rotation during a switch, and `recover apply` with a standby.
