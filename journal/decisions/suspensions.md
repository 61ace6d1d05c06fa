# A freeze suspends the validators that stay unreachable

**Problem.** A stopped validator kept 25% of the stake for eight epochs of a test, and would have kept it for good. Only its owner or a vote of 2/3 could remove it, so dead stake added up until the chain
stopped at a third.

The options were compared by reasoning.

| Question | Options | Choice |
| --- | --- | --- |
| The evidence | Absence from certificates, from dealings or from `Ready`: each closes at a quorum, so a small or distant validator is always absent, and a leader selects the signers. The inactivity of the stake limits: it takes reports of only 1/3, of which a single one need be honest. A new kind of report: more messages for the same facts | The placements, with a threshold of more than 2/3 of all landmarks |
| The reset | Any placement that does not reach that threshold: one Byzantine leader in a day would keep a dead validator by omitting reports | Reports of more than 1/3 that have reached it. A placement between both thresholds changes nothing |
| The effect | A leave: the owner waits 21 days for the stake, which is a penalty. A gradual leak of stake: a penalty too, and it changes the set in every epoch | A second set, whose stake stays bonded |
| The return | Automatic, once the node responds: a validator outside the set is not measured, and an unstable one would enter and leave by itself | `resume`, under the limits of a join |
| The record | A log entry: every leaf has a signed transaction, so each verifier and the contract would need a new format | The epoch's summary, behind a marker that keeps the bytes of a summary without suspensions |
| The bound | A third in each freeze: one outage could raise a Byzantine share by half. A strict sixth: a validator of 25%, the case that showed the problem, would never be suspended | A sixth, or one validator below a third |

A count must also rise in the epoch of the freeze. Otherwise a validator that was protected by a change or by the bound, and has since returned, could be suspended by leaders that omit every later placement.

**Cost.** A suspension trades safety for progress: an outage of a day raises the Byzantine share ([the argument](../../docs/protocol/safety.md#suspensions)). So an existing chain must vote for it.
In one locality, the first report of an absence takes 30 s, which matters only in tests.

**No model check.** No voting or recovery rule has changed. The simulator's model predicts every suspension from the placements, for sets of up to 160. The benchmark's and the Python checker see no placements, and check only
the limits.

**What the first runs showed.**

| Run | Result |
| --- | --- |
| 16 generated seeds, with epochs of 2.6 or 3.5 s and short terms | Only one suspension. Reports go to the current leader every 2 s, so most epochs ended without a placement |
| 60 fresh seeds (7,100,012 on, in steps of 16), with epochs of 5.5 s and default terms | 26 suspensions, 19 requests to resume and no violation. Two runs ended at the fault budget |
| The manual's procedure on seven processes, with a lost disk, a key rotation and a kill during the suspension, and with a leave | It worked, but the text of `governance show` omitted the accounts, because its tables skip nested fields. The API's record is flat now |
| The small scenario, with deaths in the epochs 0, 3, 6 and 11 | It passed, but only because the third dead validator was still a member at the fourth death. Otherwise the 30 s begin again. The deaths now overlap, and the fourth comes later |

**Tests.** `crates/ledger/tests/ledger/suspension.rs`, the simulator's `suspension.rs` and its seeds of 12 modulo 16, `a_stopped_validator_is_suspended_after_a_vote_and_resumes` on processes, and `scenarios/dying_stake.toml`.
