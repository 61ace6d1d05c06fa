# Warnings for an unreachable address and for scarce resources

**Problems.** Model testers of 0.5.0 set a validator's address to a closed port. The validator kept voting over the connections that it dialed and gave no warning, while an observer
raised a critical `HandoffMissingStake`. They also found that only the data directory's bytes had a warning before they ran out.

## The address

| Question | Options | Choice |
| --- | --- | --- |
| What does `set-address` require? | The registered identity at the new address; any node of the chain | Any node that is not another validator's. After a lost machine, the new node has keys whose rotation must follow the address |
| How does a node learn of the fault? | Its own dial; a peer that dials back on request | Its own dial, which the detection of duplicate processes already makes every 5 s. A dial on request would let a peer direct connections |
| A NAT without hairpinning fails that dial | An option; evidence from peers | A handshake that a listed validator has dialed since the failures began suppresses the warning. A node that happened to dial all of its peers first still warns |
| How does an observer tell such a validator from a stopped one? | Certificates; the ledger's inactive validators; reports of its peers | Reports. A certificate omits spare voters, and placements are up to 10 minutes apart. A report goes only to observers, and only when it changes |

The node's own dial does not pass a firewall that blocks only other machines, so that fault still shows only on observers and in `validator check`.

A rotation in one `submit` with a change of address used to be checked against the old address. It now uses the new one.

## Resources

One gauge pair with a `resource` label and one threshold cover sixteen limits, so a further limit needs no new alert. A cgroup's usage omits its page cache: a node's
own files otherwise keep it at 100%. The limit of a slice or a pod is on an ancestor, so the fullest ancestor counts.

The cgroup files are tested with fixtures, and `LimitNPROC` on a real node. No test exhausts a real cgroup or file system.
