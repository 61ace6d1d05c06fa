# An operator key acts inside a wrapper action, and an external signer gets a hash

**Problem.** Every change of a validator needed the owner key, which also moves the funds. A `drop` or a `freeze-now` at 150 equal validators thus needed 101 offline keys during an
incident, and a late handoff named only accounts and addresses. An owner key had to be a file that `handoff` reads.

## How an operator's transaction names its validator

These options were compared by reasoning, and only the last was built.

| Option | Consequence |
| --- | --- |
| The node's identity key may vote | No new key, but the most exposed key could then rotate itself, so a stolen node key would be permanent |
| The operator sends the plain action, and the state maps the sender to a validator | One key could serve one validator. An owner could name a stranger's account, and so change what that account's transactions mean. A signed file would act for whichever validator names the key later |
| **`operate { account, action }`** | 33 more bytes. The signature covers the validator, one key can serve several, and naming a key takes nothing from its holder. A receipt shows whom it acted for |

The inner action is restricted in `check_form`, so no block can contain an operator's transfer, and the decoder refuses nesting before it recurses. `withdraw` stays with the owner, because
one key would otherwise unbond the stake. The profile is not in the validator set, so the set's hash, the handoff statement and the contract are unchanged.

## What a stolen operator key could have done

| Abuse | Rule |
| --- | --- |
| Use up the validator's 64 free entries, so that an owner without a balance cannot revoke it | An operator gets only the first 32, and then pays itself. It never debits the owner |
| Push the owner's 8 open votes out with its own | Emergency votes have a limit of their own |
| Leave votes that outlive the revocation by 7 days | They end with the operator. The state does not record which key cast a vote, so the owner's own emergency votes end too |
| Survive a change of owner, or a leave and a later join | The profile ends with both |
| Rewrite a terminal, a log line or a page through the name | Explicit ranges of control and direction characters are invalid, so that validity depends on no Unicode version. Each output still escapes the text |

It can still register other node keys, which is its purpose. That costs the validator its votes from the next switch until the one after the owner's correction.

## External signers

A plug-in interface (PKCS #11, or a command that `handoff` runs) would put one vendor's library or a subprocess beside the keys. Two offline commands around a file of 32 bytes work with any RFC 8032
signer, and OpenSSL is the only one that was tested. The unsigned file holds no message: both commands compute it from the fields that they print. The cost is that the device shows a hash.

## What the procedures showed on processes

Each ran on four validators, with these faults.

| Procedure and fault | Result |
| --- | --- |
| A transfer signed by OpenSSL, with the first node killed before `submit` | One position, also on resubmission |
| A stolen operator key rotates the keys, moves the address and votes. A handoff follows, and the owner then revokes | The vote ended, and the node voted again after one emergency handoff by three operator keys. **But until the first switch, the node was ready and had no warning,** in exactly the period in which the owner can undo the rotation alone. It now warns from the commit, with an alert |
| `set-operator` during the upgrade from version 5, with each node killed and replaced | The refusal names the version, and the same signed file commits after the activation. The profile survives a kill of all nodes. **`--dry-run` reported success under version 5,** and now fails with the same message |
| The operator key passed as `--owner-key`, as most commands in the manual have it | Exit code 6 and "sender does not exist". A note now names `--operator-key`. The lookup follows the failure, so it delays no submission |

The first default expiry for an external key equalled `max_expiry_ms`, which left no margin for a clock that is ahead. It is now 240 s.

## Generated actions

300 new simulator seeds (`--seed 37000006 --stride 10`, before suspensions existed) had 2940 actions of operators and 869 handoffs, and no violation. A former operator without an account gets no
log entry, so the simulated client abandons its transaction instead of waiting for a resolution.

The checker's first workload changed one random profile at a time, and a run of 9 handoffs logged no `operate` at all. It now names every validator's operator at once: a run of 19 handoffs logged 26, of which
9 were rejected with `not_operator`, as the replay expected. Its devnet has no fee, so the replay's rule for an operator's free entries has not run against a node.
