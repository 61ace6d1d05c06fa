# One fee put thousands of transfers into blocks

A model tester funded an account for one transfer and submitted 1,000 to each of four nodes. Blocks held about 2,000 for each fee.
Each was checked alone against the committed balance, and execution skipped all but the first.

A node now reserves the amount and the fee of each pending transfer, and answers `overloaded` once the rest of the balance cannot pay
another fee. The tester's run passes. `a_node_admits_only_the_transfers_whose_fees_the_sender_can_pay_together` shows it. A sender that
relies on a credit that has not committed must retry. Chains without a fee are unaffected.

## What is still open

A peer's stream bypasses admission, and a sender can empty its account through one node while another holds its transfers.
`a_leader_proposes_only_those_transfers_of_a_peer_that_the_sender_can_pay_for` is expected to fail.

The same reservation at the proposer cannot simply omit a transfer. It is still valid in the committed state, so its origin would complain,
and a sender that refills its account in each block could replace honest leaders.

An attempt deferred such transfers instead, and was undone. The proposer summed each sender's debits in the uncommitted blocks, and moved a transfer that
the rest might not pay for to a second queue of its lane. After one commit, a validator's lane got its quota of them, which met the inclusion bound.
That passed the test, but a model's review of the code found a worse fault. Neither of these two cases was run on real nodes.

| Limit on the deferral | What a sender can do |
| --- | --- |
| The quota | It keeps its balance in doubt for a fee or two in each block. Its deferred transfers then fill an honest origin's credit, which limits all of that node's clients to the quota, and those of an observer to its appeals |
| One commit | It keeps one fee in its account across that commit, and all of its transfers enter a block unpaid, as before |

So the origin must also take such a transfer out of its window, by a rule that lets no leader censor it. That changes the inclusion bound.
Eviction at the origin, with a reservation against the committed balance at the proposer, was considered and not built. It would pass the test, but not stop a sender that empties its account in an uncommitted block.

A second model tester found that the first version reserved an overdraft's whole amount, and so refused the sender's funded transfers. An overdraft now reserves only its fee, which is the
third case of the API's test. That tester also evaded the reservation with transfers that expire up to 2 s too late, followed by one that empties the account. [That is fixed](late-expiry-evades-fee-reservation.md).
