# The check of timeouts missed an adversary that led without a commit

**Found by** odd seeds 551, 1,135 and 1,369, with "expected no timeout under honest leaders". The check was wrong, and the product is unchanged.

**Cause.** The check asked each node's status whom it follows. A current node reports its status only when it commits, so a successor that gets no commit was never seen.
In each seed, an honest leader had handed over to the adversary, whose turn it was.

| Seed | What the adversary did as the successor |
| --- | --- |
| 551 | It ended its term at once with a handover out of turn, about which the voters complained |
| 1,135 | It proposed several first blocks, with a wrong height or an unknown parent |
| 1,369 | It got its first block certified, and then sent invalid messages, so the others ignored it |

In the first two, its proposals arrived before the handover had a certificate, so the timeout has the honest predecessor's term, and that term's last block was discarded.
So a faulty successor can cost its predecessor's last, uncommitted block as well as its own term. The bounds on latency cover that.

**Fix.** An adversary has also led if an honest leader has proposed a handover to it, for the term in which the check begins or a later one. That leader follows its successor from then on.
No message of any seed changes.

**Test.** `an_adversary_that_leads_without_a_commit_may_cause_a_timeout` in `crates/simulator/tests/scenarios/seeds.rs` runs the three seeds. With the
[aggregator's fix](aggregator-withholds-in-the-tail.md) reverted, seed 29,511,813 still fails the check.
