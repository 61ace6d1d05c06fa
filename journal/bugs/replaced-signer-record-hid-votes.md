# A replaced signer record made a plan lossless

**Symptom.** A model tester moved a validator to a second machine, which voted for five transfers. That machine, two other disks and `signer.record` were lost. After
`signer init`, an intact report of the first machine gave a lossless plan with 1 of 6 acknowledged entries. This was the limit of [an earlier fix](intact-report-of-a-replaced-node.md). It is fixed.

**Cause.** The report merged the signer's record, and took an empty one as the proof that no other node had voted.

**Fix.** Every node offers its record to its signer once it has recovered, as only a node with a standby did. An intact report needs a signer record that has had such an offer.
A record with a damaged slot may lack its last write, so it needs a new offer too. Before, it was rolled back without a message.

| Option | Verdict |
| --- | --- |
| Refuse if the signer is behind the node | It can be behind an intact node by one vote, and a new record is ahead again after the second node's next vote, without its lock |
| A random id in the record, which the data directory stores | It needs two new fields on disk, and a rule for when a node may store a new id. That rule is "after its recovery", which the offer already has |
| Put the covered keys in the existing response | A signer of 0.6.0 fills that field with all of its keys |
| **A new request for the covered keys** | Chosen. An earlier signer refuses it |

A key that has voted without its signer leaves nothing in the signer's or the first node's files. Those equal the files of a run in which it has not, so no check of them can differ, and `--intact`
remains the operator's statement about that. The same holds for a signer record that was restored from a backup of the first node's age.

**Cost.** There is one offer for each connection and each change of the keys. A validator with a signer cannot pass `--intact` until it has recovered once with this release and its
present record. That includes a launch that never committed. Its plan keeps the same transactions, but may need `--accept-loss`.

**Tests.** `a_report_is_not_intact_before_a_recovered_node_has_completed_a_new_signer_record` and `a_record_covers_no_key_before_an_offer_or_after_the_loss_of_a_slot`.
