# The campaign missed six liveness bugs

Model testers found them on real processes after 100,000 clean seeds. Each random fault ends within seconds, liveness was checked only after all had ended, and no
adversary certified a branch of its own. So 6 of every 64 seeds now run one prolonged fault on a second network. The first network's random stream is unchanged.

| Seed modulo 64 | Bug | Check | Planted bug |
| --- | --- | --- | --- |
| 52 | [Handovers to itself](../bugs/leader-hands-over-to-itself.md) | Answers within 10 s during the fault | `vote-for-disputed-handover` |
| 54 | [Altered nonce](../bugs/altered-recovery-nonce.md) | The restarted validator becomes current | `truncated-barrier-id` |
| 56 | [Crash loop](../bugs/evicted-candidate.md) | The handoff completes while that validator stays down | `own-candidate-evicted` |
| 58 | [Slow disk](../bugs/slow-disk-in-the-quorum.md) | Answers within 2 s and six syncs during the fault | `median-sync-delay` |
| 60 | [Pause in a sync](../bugs/outdated-sync-delay.md) | All nodes are current within 30 s after it | `pause-as-sync-delay` |
| 62 | [Slow clock](../bugs/slow-clock-in-the-quorum.md) | Safety during the fault, and a handoff within 30 s after it | None: the bug is open |

**Failed attempts.** A killed joiner hid the evicted candidate, since nobody signs `Ready` until the joiner connects. It is now paused. Pausing the voters at the
moment of the leader's crash hid the outdated sync delay, probably because queued messages caused newer votes. The leader now stops first.

**Limits.** The faults were written with the bugs known. Each runs alone, with equal stakes and one region.

## Checks that had been relaxed

- "A commit vote follows a known prepare certificate" is restored. Without a known certificate, the voter must have been able to form one from the observed
  prepare votes, its own and those of the Byzantine nodes.
- "No term times out unless an adversary has led" is restored, and found [a bug](../bugs/aggregator-withholds-in-the-tail.md). As at first, it covers the generative adversaries and not the scripted ones.
- The scenario for silent voters was replaced, as [test changes](test-changes.md) describes. The version that pauses them now runs beside it.
