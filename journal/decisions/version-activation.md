# Handing off a protocol version

## Problem

Every release stopped the chain. A block had the version of the program that built it, and a program voted for no other, so a set with a third of its stake on each side had no quorum.
The first program with this mechanism cannot be repaired later: it must behave correctly beside a version that does not exist yet.

## Options

They were compared by reasoning, unless a figure is given.

| Question | Option | Result |
| --- | --- | --- |
| Announcement | A transaction | It needs the cold owner key or a new key in every application, a fee rule and a log entry |
| | A field of the header or of the placement | Joiners neither propose nor report, and a large set reports by a sample |
| | Only `Ready` | Sufficient for safety, but operators would get no notice, and the chain would not show who is missing |
| | A command with signatures of identity keys | Chosen. A node has that key even with a remote signer. At most 64 in a block, which verify in about 3 ms |
| Going back | A signed withdrawal with a sequence number | The old program would have to know what the new one had announced |
| | An announcement expires with its epoch | Chosen. It costs 96 bytes for each validator and epoch, and only while an upgrade is pending |
| Confirmation | 2/3, as for `Ready` | After announcements of 5/6, a sixth could go back and leave the new epoch no margin |
| | A second kind of `Ready` that replaces the first | The fallback would need another round trip |
| | A second signature beside `Ready`, from 5/6 | Chosen. The remote signer's endorsement rule, the switch and the statement are unchanged |
| Waiting for 5/6 | The quiet period, a fifth of a step timeout | It is about as long as the distance between regions, so a distant sixth could prevent every activation |
| | A step timeout, ended as soon as 5/6 is impossible | Chosen. Only a hung or lying supporter costs that timeout, and transfers continue meanwhile |
| A block's version | The payload names it | A payload is built and compressed before its epoch is known, and an empty one has no room for it |
| | One flag value means "the epoch's" | Chosen. Empty blocks then have it too, which a rule at the freeze needs |
| An outdated node | It exits | The old tail can need its votes and its certificates, and a supervisor would restart it forever |
| | It stays at the boundary | Chosen. It refuses clients from the transcript's commit, while their transactions can still commit |
| Its roles | Timeouts replace it | It is connected and silent, which is the most expensive fault |
| | Peers treat it as disconnected, by its handshake | Chosen, with a first leader that has confirmed |
| Proof for a node that was down | The confirmations | They also exist if the transcript committed without them |
| | The statement or the manifest | Contracts and light clients decode both |
| | A fixed prefix of the epoch state's chunk | Chosen. The verified manifest has its hash. That first assumed a decodable manifest, which a new parameter already changes. So an offer now has the manifest as bytes, and a signed one that does not decode proves the next version |
| The release's name | In the announcements | Releases with one version differ, and a name would need its own quorum |
| | Release 0.N.0 introduces version N | Chosen. It constrains the numbering of releases |
| The directory's marker | At the transcript | It would keep leavers from going back while the old epoch still needs them |
| | At the switch | Chosen: it is the last moment before the journal gets new blocks. It costs two syncs, once |

## Measurements

Simulated, with 20 equal validators in five regions and 200 transfers/s from the freeze until 3 s after the handoff. Three validators never upgrade, and each seed has another three.
Clients use only the other 17. CPU time and syncs cost nothing here.

| Seed | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Ordinary handoff: p99 in ms | 394 | 396 | 395 | 392 | 397 | 394 | 394 |
| Activating handoff | 394 | 442 | 397 | 395 | 421 | 396 | 439 |

The longest commit gap was 99 to 104 ms in all runs. The slower seeds also have a higher p50, so the likely cause is that a quorum without those three reaches a farther region.

On real processes, 12 validators on a busy host upgraded in random order, and one went back once. Two never upgraded, and one had a remote signer, whose old program alone prevented the selection.
In 12 runs, nodes were killed or went back in `frozen`, in `key_committed` or in the tail. No acknowledged transfer was lost, and submissions failed only while every node was down.
The old program's light client, `audit`, receipts and balance proofs verified after the activation, and `recover` restarted the chain from reports of both programs.
Three of the runs had the real version 6, and the others a version that only changed the epoch state's encoding. A chain of 0.5.0 that was killed in each phase continued through version 5 to 6.

The simulator found no violation in 765 seeds with an upgrade (37,000,002 on, every fourth) and in 483 consecutive seeds (37,100,000 on).
