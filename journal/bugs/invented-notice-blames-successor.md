# An invented notice made origins complain about the next leader

**Found by** a model that [reviewed the rules for paid blocks](unfunded-transfers-in-blocks.md#review), with a test of two mempools. A scripted leader has since reproduced it in the simulator, in five regions.

**Cause.** The standbys and the announced successor drop the transfers that a committed notice names. An origin's resend under the Byzantine leader still counted in the next term, so it complained at *T* after that term's
start. Its next resend came at 2/3 *T*, which left *T*/3 for a round trip and a block.

**Fix.** Both rules are local to the origin, and change no message.

- A complaint needs a resend that the origin made while it was receiving the present term's proposals. So it does not matter why the leader lacks an earlier copy.
- A transfer that a notice names without the log's evidence is resent with the next term's first proposal, or when that notice commits. The new leader has every earlier block by then, so no notice drops this copy.

| The Byzantine term ends after | Complaints about the successor, before and after | Simulated ms from the handover to the last commit, before and after |
| --- | --- | --- |
| 500 ms | 4 and 0 | 777 and 458 |
| 540 ms | 6 and 0 | 800 and 491 |
| 380 ms | 0 and 0 | 560 and 333 |
| 620 ms | 0 and 0 | 629 and 380 |

**Options.**

| Option | Why it was not chosen |
| --- | --- |
| A standby drops only with the log's evidence | It needs the balance at the origin's send. Its own state differs, so it drops too much or keeps copies that fill an honest lane. It would also look up each queued transfer again |
| Every item that was resent before is resent when a term begins | After a view change under overload, that doubles the backlog that the new leader must receive |
| The time of a resend decides its term | This was the first version. The handover block itself can cause a resend, and a leader that delays that block to its successor makes the copy arrive before the notice |
| A takeover restarts the clock too | A leader names its own standbys, so it could censor for the whole term |

**Cost.** A second censoring leader in a row gets its complaints at 5/3 *T*, as the first does, instead of at *T*.

**What a leader can still do** needs no notice. If it censors for 5/3 *T*, its own term times out. In the same sweep, a handover that crossed that view change, 700 to 820 ms into the term, also cost the next term, since
the successor had already proposed in it. The transfers then committed within 0.7 s.

**Tests.** `an_invented_notice_causes_no_complaint_about_the_next_leader` and `each_leader_gets_a_resend_one_timeout_before_a_complaint_and_at_once_after_a_notice` in `crates/mempool/tests/mempool/`, and
`invented_notices_cause_no_complaint_about_the_successor` in `crates/simulator/tests/scenarios/stalling_leaders.rs`.
