# What a recovery or an export may lose, and who learns of it

## Problem

A review of 0.4.0 reproduced three wrong answers, all with exit code 0.

| Answer | Cause |
| --- | --- |
| The highest export after a kill lacked acknowledged transfers: 80 of them in my first run | The commit record follows the acknowledgement. `recover` knew that, and `export` had its own, simpler logic |
| `is_lossless` for a plan that lost everything | `--intact` spoke for a directory, and was credited to whichever key lay beside it |
| A light client followed a restored chain, and a lost receipt kept verifying | The same key signed both histories, and logs of different sizes were never compared |

## Export

| Option | Result |
| --- | --- |
| Sync the commit record before the acknowledgement | Rejected on paper. It adds a sync to every transfer, and that one disk may be the lost one |
| Export up to the node's last vote | Rejected on paper. A vote is recorded before its payload is verified, and the longest voted branch may be a dead one |
| Always require reports | It breaks the documented command, and needs keys |
| **Execute what a plan would keep** | Chosen. Without reports the plan has one anonymous report, so there is one logic, and it never claims to be lossless |

An export needs intact reports from 1/3 of stake and no quorum, since the usual reason for it is that a quorum's keys are gone.
It also lacked the parameters that votes had changed.

## Intact records

Counting only `covered_keys` would have broken the incident "`--restored` on intact disks", because that flag empties the list. The
node now stores the keys that the flag suspended, with the record's progress, so that they apply to no later record.

There were two more instances. `keys generate` wrote a record that covered whichever keys the first start had, so a standby with a copied key could
also have *resumed* on an empty record. It now names its keys. And a key that moved to another machine leaves an intact but old
directory, which the plan notices if any report has a later certificate with its signature.

## The immediate handoff

| Option | Why not |
| --- | --- |
| The runbook asks for a `freeze-now` vote | Owner keys are often offline, and a forgotten step leaves the lost receipts valid for hours |
| The plan writes a block | Every block needs a certificate, and so a second exchange with signatures |
| Each node freezes by its local plan | A node that replays the chain without the plan computes another state |
| **A command for which only nodes with the plan vote** | Chosen. Its certificate is the operators' consent, and it uses the same freeze as the timer and the vote |

If the backup is from a handoff, the next key may also be in the lost history, so the chain hands off twice. If a third of the
incoming stake lacks the plan, the second command gets no quorum and costs its proposer the term. A node therefore repeats it only every 10 s.

In one drill with four processes and a remote signer, restored from phase `key_committed`, the nodes were ready after 2.1 s and had a checkpoint of
the second epoch 0.2 s later. The Rust and TypeScript clients both refused the new log.

## Consistency proofs

A receipt for position `old_size` already contains a consistency proof, so no new route seemed necessary. But a node proves receipts only against its newest
checkpoint, which races with the checkpoint under test.

RFC 6962 omits the first hash when the old size is a power of two. A failed check then cannot tell a lying provider, which must be
skipped, from a fork, which must stop the client. This proof always has that hash, so a fork yields evidence.

The cost is that a pruned node cannot update a client whose checkpoint is older than its retention. Accepting `pruned` as an excuse would
let any provider skip the check, so the client refuses and names the remedy.
