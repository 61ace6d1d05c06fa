# Another chain erased a seal, and the witness of an unused key outlived its votes

Model testers found both by reading, and the tests below confirm them.

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a run on another genesis, a backup from before the seal could run again | The seal is a field of the vote counter, which that run overwrites | The sealed content is first copied to `node.key.counter.GENESIS_HASH.sealed`, which every start checks | `a_seal_outlives_a_run_on_another_chain` |
| A key voted while its witness directory was unusable. Once that was usable again, the witness from `keys generate` confirmed a restore of the initial record | A failed write removed only the chain's witness | It removes both files | `a_vote_ends_the_witness_of_an_unused_key_while_the_directory_is_unusable` |

**Cost.** Each start looks for one more file.
