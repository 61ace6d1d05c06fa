# An intact report lacked the votes of another node of its signer

## Problem

`recover report --intact` refused a node only if its signer had had a standby, and had signed in a later round. Reading the code gave three ways past that:

1. The other node signed a commit vote in a round that the reporting node's record had reached.
2. The other node started after the first had stopped. It got the lease as any restarted node does, so the signer never had a standby.
3. The other node voted after the report, and `recover apply` compared only the data directory.

The second was reproduced with four validators. Validator 0 moved to a new machine, validator 3 stopped, five transfers committed, and validators 1 and 2 lost their disks. With the
old machine's report, the plan had `is_lossless: true` and lacked those transfers.

## Options

| Option | Verdict |
| --- | --- |
| Refuse whenever the signer's record is ahead in any field | A node asks for a vote while it syncs its own record, so the signer may be ahead of a killed node's intact disk. A stopped chain would never repair that, and a lossless export needs `--intact` |
| The signer records that a node with another name has held the lease | A replacement machine may have the same host name |
| The data directory stores its lease number | The first node may take the lease again, and then has the newest number without the other node's votes |
| **The report merges the signer's record into its own** | Chosen. It covers every vote, whichever node obtained it. A plan lists a lock whose blocks no report holds as a possible loss |

`recover apply` repeats the merge, so a later vote outdates the report, and a sealed report repeats it after the seal. Each merge fails while the signer has a running node, and if the signer
has forgotten an epoch that is live on the reporting node. The request for the record is new, so a signer must be upgraded before its node writes such a report.

A signer record that was replaced after the other node's votes still shows nothing. That case rests on the operator's statement, as does a key that has run without its signer.
