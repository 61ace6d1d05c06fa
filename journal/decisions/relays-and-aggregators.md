# What one faulty aggregator, relay or leader can cost

A model that had not written this code read it, and ran the seeded campaign. Each fix below has a test that failed before it,
unless the table says otherwise.

## Aggregators that send false sums

Both aggregators of three regions in five sent false certificates, and transfers took 2,433 ms against a bound of 2,000.
The first guess was overlapping partial aggregates. The log showed something else: members ignored their penalized
aggregators and so got no proposals, the leader kept those aggregators until their timeout, and two honest leaders in a row
were deposed. The four changes were made together, and not measured alone.

- A leader drops, and never names, a validator that has sent it an invalid signature, certificate or relayed proposal.
- A member that distrusts its aggregator, or has just had to resend a vote, also votes directly to the leader.
- The leader sends its proposals directly to such a member.
- A partial aggregate has only its own group's votes. Before, one voter that voted to every aggregator made all of them overlap.

## Other faults

| Fault | Cost | Fix |
| --- | --- | --- |
| A last block whose ancestors claim the last rounds of later terms | Each became the tip, so one leader could move a node many terms ahead | A missing ancestor must be below the tip |
| 192 certified blocks without a commit | No further block was accepted, ever | The distance counts from the highest certified block while no commit is ahead |
| A relay replaces an inline payload | The header was accepted, the correct copy ignored, and the payload fetched a round trip later | The payload's hash is checked with the signature |
| A leader sends an aggregator any number of large proposals | The aggregator sent each to its group | At most 64 KiB, and only if the tree has room. No test |
| A deposed leader had proposed a high round of the next term | Aggregators relayed nothing for its successor | The last relayed round is kept for each proposer. No test |
| Another group's aggregator relays first | It became the gateway for transactions | Only the own group's aggregators do. No test |
| A timeout overrules a handover, whose block is then certified | The honest successor proposed a round twice, in about 1 seed of 400 | It continues from its own last proposal |
| A fault in the first term after an outage | It went unnoticed for over 10 s, since the term kept its backoff | The first commit limits the backoff |
| A barrier's block is orphaned, and the node still counts it as proposed | The read was not answered until another read arrived | A commit past that block's round makes the barrier unproposed |

850 validators of stake 1 with invalid votes or timeouts cost nothing while the large ones form a quorum, and one search in
all when they are needed. That needed no fix.

One failing seed was the simulator's fault. It counted a lost disk as recovered after a nonce in an epoch's tail, and then lost
a second one, which left 49% of stake without a record in the next epoch.

The planted bug `no-session-binding` was first caught at seed 651. Faulty validators now replay the previous epoch's transcript
on purpose, and it is caught at seed 64.

## Not fixed

- A leader can fill the block tree before it hands over, which may cost its successor the term.
- Four validators can fill a gateway's batch, and one can have it verify valid transactions of its own without a rate limit.
  Honest nodes then forward directly.
