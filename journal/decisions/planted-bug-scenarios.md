# Scripted scenarios detect the planted bugs in CI

**Problem.** CI required, for each planted bug, a random seed that fails only with that bug. Any change to a message's size or time changes what every seed does, so about half of the
recorded seeds [expired within half an hour of protocol work](ci-stages.md#planted-bugs). The search that followed took 440 to 640 s. It also ran thousands of seeds that nobody had run on that
commit, so it met rare failures of the product ([569](../bugs/seed-569-disputed-handover.md), [3707](../bugs/seed-3707-penalized-candidate.md)) and failed a run for a reason outside the change under test.

| Option | Result |
| --- | --- |
| Record more seeds for each bug | Tried before. None of 14 shifted bugs was found by an older seed |
| Ignore a seed that also fails without the bug | It would hide real failures, and the search would remain |
| **One scenario test for each bug, and the search on request** | Chosen. No seed is recorded, and CI covers all 36 bugs instead of 34 |

The cost: CI no longer shows that the *random* campaign finds each bug. `run.sh --seeds` does, and belongs to a release's campaign.

## Independence of timing

A temporary patch changed the seed, the chain's name (and so every key-dependent schedule) and the epoch's length in each `Simulation::new`. Each bug then ran under four such variations,
and each new test also ran without a bug. After the corrections below, every variation detected its bug, and no new test failed without one.

| First choice | What it showed | Correction |
| --- | --- | --- |
| `a_validator_with_an_empty_disk_signs_nothing…` for `no-recovery-nonce` | It missed 3 of 4 variations. The node finds its own signature in a recent certificate, which is a second defense | A new test keeps that node's votes out of the certificates |
| `repeated_and_regrouped_timeout_certificates…` for `repeated-justification` | It never detected the bug: a regrouped certificate is now invalid, and its sender is penalized. In 2 of 4 variations, a wrong `payload_hash` caused a penalty too | A valid certificate with other signers, and a valid hash |
| `each_random_stake_change…` for `freeze-after-transactions` | No change fell into the block of a freeze | Every block has a change |
| `catch_up_survives_a_lying_peer` for `unverified-block-page` | It passed with the bug | The test alters a page itself |
| `a_leader_that_proposes_on_unknown_parents…` | It ran for more than 30 CPU seconds with the bug, because its loop had no limit | The loop ends after twice the asserted bound |

`forged_proposals.rs` covers eleven bugs with one mechanism: it withholds the leader's proposal that has a certain command, and sends an edited copy. A control with only another timestamp must get
a vote, so a test cannot pass because its message was malformed. Four bugs use the campaign's prolonged faults, whose parameters come from the seed alone and not from the run.
