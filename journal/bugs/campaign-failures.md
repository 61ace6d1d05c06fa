# The last failures of the seeded campaign

A campaign of 102,240 seeds left four failures. The seeds reproduce them at `4815d50`. A change to the protocol changes what a seed does,
so a seed that passes afterwards shows nothing. Each cause therefore has a scenario that failed before its fix.

## Censorship beyond 10 s

Seeds 5179212 and 5033066. The guess was that the appeals failed because handoffs followed each other within a second. The logs show that the
victim sent none. A node checked for overdue transactions only after it had accepted a proposal in the leader's term.

- In 5179212 the victim had left the set. An observer gets commits and no proposals, so it never appealed, at any epoch length.
- In 5033066 the victim was a validator that had penalized the leader, and so dropped its proposals.

The short epochs only kept the leader beyond `leader_term_rounds`, up to the limit of 10 s. With the default term, which is 10 s anyway, any leader could
have censored any observer.

A node that sees commits but no proposals now appeals after the inclusion timeout plus one commit timeout. It does not complain, since it
cannot tell which leader left its transaction out, and a new term does not restart its wait. Two scenarios in `leaders.rs` went from no answer in 8 s to
under 2 s. A full window still suspends the check, so that an overload causes no appeals from validators.

## A halt after a key rotation

Seed 5206412. Node 5 got a new key while it was down, and epoch 2 began with that key. A key that the safety record does not cover waits for its
nonce, since it may have signed elsewhere. Slow leaders held up the commits for 4 s, and the campaign then wiped node 6. With two of six validators
awaiting a nonce, none could commit. The corrupt file on node 5 played no part.

That is the documented halt, so the campaign had left the fault model: its budget counted lost disks, but not keys without a record. It now counts both.

The same reasoning showed a fault in the product that no seed had hit. A validator signed `Ready` with its new key once its *old* key had recovered. If two of
four rotate and their barriers are lost or censored until the switch, the next epoch can never commit, although no disk was lost. A scenario in
`recovery.rs` halted that way. `Ready` now needs every key in the key file to have recovered, so the quorum that begins an epoch can vote in it.

Not built: a mark from `keys add` that a key is new and needs no nonce. A copy or a restore of the machine would carry the mark along.

## A panic after a snapshot

Seed 5180062. A recovering node kept its peers' answers, which are validator indices, when it installed a snapshot of a later epoch with a smaller
set. It could also have counted them as the wrong validators. A snapshot clears them, as a commit does. The scenario in `recovery.rs` panics without that line.

## A log that no node held

The next campaign had one failure, seed 10651254 at `4a8be64`: four nodes lacked the same 1,585 entries for good. The fifth was the one that prunes to 20
entries. The campaign had wiped the other four within 0.9 s, and none of them had yet restored a burst of transfers. No copy was left, which
[the manual](../../docs/operators/retention.md) names as the condition for a loss. Beside a pruning node, the campaign now keeps one disk that has the whole log.

## Left as it is

A new chain with more than 10% of stake absent takes 30 s to start. A node cannot tell its first start from the restore of an image that was taken
before it, which holds an empty record and an empty vote counter. A shortcut for empty records would give exactly those nodes the prompt resume on 2/3 that
forked the log in 0.3.0.

**Open: commits without the nonce.** Every commit restarts the 30 s after which a restarted validator resumes. If the validators that have recovered hold no
quorum without the Byzantine ones, those can vote only for their own blocks, leave the nonce out, and commit more often than that. One biased seed met it
once by chance: a validator waited 57 s. By reading, a deliberate adversary could go on indefinitely. Counting the 30 s from the start instead would change
the rule that protects against rollbacks, and was not tried.

**Open: censorship by a fork.** By reading, a leader that shows only the victim a block with its transaction restarts the victim's wait each time, so the
victim never appeals. Like a leader that fills its own blocks, it is bounded by the term.

## The cost of a seed

About two thirds of a seed is cryptography: 23% pairings for certificates, 12% consensus signatures, 13% the DKG and checkpoints, and 8% Ed25519
batches. Only the last was repeated across nodes, since each follower verifies the same payload. With `memoize` sharing that result too, 40 seeds took
42.7 and 43.1 s of CPU time instead of 47.8 and 48.7, with the same trace hash. Comparing a certificate with the sum of the signatures that the nodes
are known to have made would save most of the pairings, but the campaign would no longer run the real verification, so it was not built.

## Searching the tail

An uncommitted build replaced consensus and Ed25519 signatures by hashes, which halves the cost of a seed, and biased the seeds toward Byzantine leaders,
short epochs, disk faults and rotations. About 35,000 such seeds on successive builds had no failure. The slowest answers, up to 8.7 s, were on shared cores, where the
limits are three times as long. With terms of a few blocks, a faulty leader hands over ahead of its commits, and both terms time out together. Three such leaders
quadrupled the limits. The backoff now also stays within half of the stall. A process that has just started keeps the full backoff, since it has not seen the stall begin.

One slow seed also wasted two honest terms. Nodes that had followed different candidates each passed over their own as the deposed leader, and so expected
different successors. A leader that a timeout installed now counts as deposed only once it has a certificate. The table shows no clear gain from that alone.

These are latency checks on shared cores, with as many Byzantine validators as fit. Every run began at the same seed, so the two builds in
the second row are not independent, and the counts above 5 s are too small to compare.

| Backoff | Checks | Over 3 s | Over 4 s | Over 5 s | Over 6 s |
| --- | --- | --- | --- | --- | --- |
| By the number of timeouts | 25,526 | 87 | 27 | 10 | 4 |
| Also by the stall, in two builds | 24,855 | 74 | 13 | 3 | 2 |
| And with the rule for deposed leaders | 14,102 | 43 | 7 | 2 | 0 |

The rotation can select faulty validators any number of times in a row, so the campaign's bound of 10 s holds only with a high probability.
