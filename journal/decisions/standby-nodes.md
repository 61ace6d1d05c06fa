# A standby node takes over through the signer's lease

## Problem

Replacing a validator's machine meant copying its key, and a model tester then had both processes active for 3 s. With a remote signer, two nodes could not obtain
conflicting votes, but they competed for one identity, so a standby had to stay stopped. The targets are a vote within 1 s of a planned switch, and within 3 s of a failure.

## Options

| Question | Option | Result |
| --- | --- | --- |
| What a standby runs | A stopped process | Loading the state and catching up take far more than 3 s at any real size |
| | **An observer with a random identity** | A takeover is a change of the keyring on open connections, as in a key rotation |
| How it recovers | By a nonce, like any added key | It abandons the current term, which lasts up to 10 s. No nonce commits if the quorum needs the validator |
| | From the signer's record as it is | The model repeats a round: a new or restored record lacks earlier votes |
| | **From that record, once a recovered node has offered its own to this signer process** | It votes on the next proposal. After a restart of the signer, it takes the ordinary recovery |
| Who keeps the identity | The node gives it up when its lease expires | Every restart of a signer would demote a node without a standby, and a paused node returns with the identity anyway |
| | **Peers prefer the higher lease number** | It needs no clock at the node. It adds 8 bytes to the hello, which can never change after this release |
| When a holder has failed | Silence alone | A node that is cut off from its peers, or stuck, keeps the lease |
| | **Silence, or a standby's progress that it does not reach for 1.5 s** | One rule covers partitions, stalls and a long start. It also moves the lease back from a standby that lags |
| Configuration | A `standby` role | A replaced primary must change its role by itself anyway |
| | **None: a second node of a signer is a standby** | A signer that has only had one node sends no record and takes no offer, so such a validator recovers as before |

A node that starts while the signer still has its predecessor's connection would become a standby and drop its own record's coverage. So the signer postpones that decision
until it has heard from the holder again, or the holder has timed out.

The model found one condition that the first design had overlooked. A replaced node that has not heard of its replacement offers an outdated record. That is harmless
unless the signer's record was restored meanwhile, so the runbook stops the standbys before a record is replaced.

Repeated runs of the process test on a busy host found a race. A paused node resumed, became a standby, and only then finished a comparison with the new holder that it had begun with the validator's key.
It reported that key as lost for good. A comparison now counts only if the lease has not changed meanwhile.

## Measurements

`crates/bench/examples/failover_latency.rs`: seven validators at 4,000 transfers/s with 5 s epochs, in the development profile. The host was busy, with a load average near 90 on 32 cores.
The time is from the fault until the other node has the signature of a vote. The run had 369,948 transfers, none unacknowledged, and no conflicting votes.

| Fault of the active node | Six times, in ms |
| --- | --- |
| `signer promote` | 89, 173, 179, 184, 246, 299 |
| SIGKILL | 277, 345, 590, 603, 681, 914 |
| SIGSTOP | 1,483, 1,514, 1,599, 1,604, 1,660, 1,675 |
| All peer messages dropped | 1,724, 1,794, 1,828, 1,878, 1,898, 1,972 |

The same benchmark ran once with 150 validators on 32 cores, with the release build of `30ae8e5f`. None of 282,495 transfers was unacknowledged, and no votes conflicted.

| Fault of the active node | Six times, in ms |
| --- | --- |
| `signer promote` | 105, 203, 57, 203, 218, 175 |
| SIGKILL | 174, 87, 271, 266, 252, 180 |
| SIGSTOP | 1,507, 1,628, 1,563, 1,730, 1,773, 1,544 |
| All peer messages dropped | 1,890, 1,943, 1,812, 1,834, 1,958, 1,780 |
