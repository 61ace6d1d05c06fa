# A shorter takeover margin cost honest leaders their terms

`honest_leaders_keep_their_terms_while_every_node_lacks_cpu_time` failed once protocol version 7 had changed the genesis hash, and with it the seed's schedule. It looked like the known noise of that study, 2 timeouts in 64 seeds.

**Cause.** It was not noise. Speed work after 0.6.0 had lowered the takeover margin from 60 to 40 ms. When every node loses CPU time, a standby then claims the term from a running leader, a part of the voters follows it, and the split
votes end in a timeout with a commit gap of 1.4 to 2 s. The test's one seed had passed by chance.

| Margin | Seeds 1 to 24 of `--reference --validators 20 --fault cpu-shortage` with a timeout |
| --- | --- |
| 40 ms | 7 |
| 60 ms | 2 |

**Fix.** The margin and its unit tests are those of 0.6.0 again. The failing test is unchanged.

**Cost.** The first standby replaces a stopped leader 20 ms later. The figures in `docs/performance.md` for separate machines were measured with 40 ms, and have not been repeated.

With 60 ms and the schedule of version 7, `a_leader_that_stalls_in_a_handoff_does_not_split_the_votes_with_its_standby` then had a commit gap of 1,085 ms. That, and the two timeouts in the table,
were [blocks that crossed a claim](blocks-that-cross-a-claim.md).

## A second test that the same change exposed

`a_shard_with_a_forged_transaction_gets_no_vote` got 5 of 6 votes for its valid proposal. The sixth validator's nonce had committed in that term, so it rightly abstained. The test had assumed that a current node votes. It now waits until
every validator has voted, and its seed and assertions are unchanged.
