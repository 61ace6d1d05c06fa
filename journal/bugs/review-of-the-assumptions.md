# A review of the README's assumptions

The README's twelve rows of lost data and wrong answers had become passing tests and assumptions. A model that wrote none of that code tried to refute each
assumption, by reading its proof, its test and the code. It ran only the tests that this entry names. Two attempts succeeded.

## A witness accepted a copy of a discarded history

**Claim.** Theorem 3: a copy that lacks a signature is behind its witness.

**Counterexample.** The proof assumed that a record's version only rises, but `recover apply` lowers it. A copy of the discarded history in a later epoch lacks every
signature of the recovered chain, and is still ahead of the witness and of the vote counter. Operators who find the newer backups after a recovery, and restore them into
the existing directories, meet this case. On four processes, the restored validators started as witnessed, in the state that resumes without a confirmation.
A quorum of them would have dropped the transfers of the recovered chain. The old README row had named such copies, and no new test had one.

**Fix.** A witness also holds the generation's number, and a record of a lower one is behind it. `recover report --intact` applies the same comparison.
The test is `a_quorum_on_copies_of_a_discarded_history_does_not_resume`.

**Cost.** If a node has applied a plan and its intact disk is found afterwards, that disk can no longer be reported as intact on this machine, even if the node has signed nothing since.
Its report still contributes every block. Telling the two cases apart would need a second kind of witness, only to print `is_lossless: true`.

## One peer could not prove a second recovery from later backups

**Claim.** One honest peer of the recovered chain stops a node on a discarded history.

**Counterexample.** The first recovery branches in epoch 0. The operators then find backups of epoch 2 of the original history, and recover again. The proof began at the second
branch, with a key that a node of the first recovery has never seen. That node kept serving its log until more than 1/3 of the stake told it.

No test could find this, since `TestChain` gave both histories the same group keys, so a proof with any first key verified. The discarded chain now has its own seed.

| Option | Result |
| --- | --- |
| State it as an assumption | A mechanism removes it |
| The request carries the asker's lineage | The shortest proof, but a new message, and its length still needs a limit |
| For an asker whose generation is no ancestor, send up to 256 handoffs. The asker skips those that it has | Chosen. It changes no message, and takes at most 114 KB |

The asker verifies from the first handoff that differs, so a forged proof fails at its first signature. Only a replay of really discarded handoffs costs more, one verification for each.
A remote signer still gets the short proof, so one of the first recovery needs a new record. The test is
`a_node_of_an_earlier_recovery_stops_beside_one_peer_of_a_recovery_from_later_backups`.

## Sentences that claimed too much

| Sentence | Correction |
| --- | --- |
| One honest peer suffices | Only within the trusting period of the branch's key. Until then the node also serves discarded entries that it downloads |
| `upgrade check` verifies every precondition | It cannot recognize a history that a recovery before 0.6.0 discarded. The ordering by chain time that handled those is deleted, so a third of the stake on one can stop an intact node |
| A remote signer's record has every signature | A replaced record does not. It follows its node's handoffs, so it can be ahead of a restored node without any vote |
| The recovered chain's second handoff retires a lost key | If the plan keeps a committed transcript, both histories have the next key, and it takes one more |

## Attempts that failed

| Attempt | Why it fails |
| --- | --- |
| A peer stops a node with an invented generation and a real certificate, also one of term 0 that its child certifies | The signed round is in the invented generation too, so the domain differs |
| An unsigned certificate of round 0 proves a generation | A generation's first round is at least 1 |
| Less than 1/3 of the stake claims a generation under several keys | Only the current identity of each member counts |
| A crash between the record and the lineage, in `apply` or after a proof | Both suspend voting durably first |
| A signature leaves before its witness | The journal's actor writes the witness before it reports the sync |
| A start witnesses its own old record | No witness is written while no key may sign |
| A dropped lock lowers the witness, so that a copy from before the generation passes | The copy has a lower abandoned term, and now a lower generation |
| A compromised node gains a vote by giving its signer a false generation | The signer keeps its whole record. The node can only disable its own validator |
| A discarded snapshot is installed before the first trusted epoch | The synchronizer and the replica both compare its lineage |
| An empty node leaks a discarded entry through a long poll or a submission | The gate follows the handler, and only heartbeats are streamed |
| A sealed export misses a commit of the next epoch | It needs seals in both live sets once any report has the switch |
| The lower node of a pruned fork serves its entries after a second plan | They stay withheld unless the plan's highest report proves them |
| A cursor of a skipped or sibling generation passes | It shares no known entry, and resumes at 0 |
| The contract stores two logs through a lower, an empty or an equal-sized checkpoint | Each new root is compared with the longest log |
| A provider lowers a light client's generation by withholding a preimage | The preimages of all providers are shared first |
| A silent provider is left without a majority, or by one URL that is listed twice | The majority counts distinct URLs of the highest generation |

The assumptions about gaps, bound signatures, upgrade space and pruned consistency proofs were compared with their proofs and tests only, not with all of their code.
The trusted hash was read in the synchronizer and the replica. A client of a single node without a genesis hash takes that node's chain, since it has no other to compare.

## Changed tests

A script listed every test whose name or body differs from release 0.5.0: 56 were deleted or renamed. Each has a successor or tested a deleted mechanism, except these:

- No test asserted the status of a restarted quorum that waits for one validator, after the launch test changed to two absent ones.
  `a_confirmed_quorum_that_waits_for_one_validator_calls_only_that_one_missing` asserts it again.
- The tests that ordered two histories without generations are gone with that mechanism, which the second correction above states.
- The lower node of a fork with pruned journals used to refuse the plan. It now applies the plan, withholds its entries and stops, and loses nothing.

The simulator's operators confirm only intact disks by default, which would have made every test of rollback evidence pass without evidence. Each of those tests selects false confirmations.
