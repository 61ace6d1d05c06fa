# The DKG waited for state roots

**Symptom.** With 10 million accounts and a load average above 200, a handoff's gate took up to 51 s ([measurement](../measurements/large-states.md#gates-without-idle-cpu-time)).

**Cause.** The keys actor computed each checkpoint's state root inside its poll, on a low-priority thread. A freeze or a DKG message that arrived meanwhile waited in its mailbox.
A root's work grows with the time since the previous root, so on a busy machine the roots got longer.

**First attempt.** Commit `d90cd1fa` moved the roots to an actor of their own at the normal priority, which cut the longest gate to 11.4 s. It was reverted because two scenarios failed.
One exposed [another bug](outdated-round-trip-reports.md). In the other, roots of up to 4 s and epochs of about 2 s left a node without a new signed checkpoint for 30 s: a node erases its shares
when their epoch ends, and on one thread a slow root had also delayed the next handoff.

**Fix.** The same actor, and one rule: a validator endorses only once it has computed one root of the ending epoch, or has seen a signed checkpoint of it. The schedule never skips an epoch's initial state,
so the validators that complete a switch have signed the same checkpoint. The dealings, the candidate and the transcript's commit wait for no root. An endorsement waits only while the previous gate has not ended.

| Other option | Why not |
| --- | --- |
| Sign an ended epoch's checkpoint | The node would keep the old shares for an unbounded time, and clients would get checkpoints out of the order of their keys |
| Endorse only after a *signed* checkpoint | A handoff would then depend on collectors and on other nodes' roots. With a long checkpoint interval, a restarted quorum might have no state to sign |

**Measurement.** Four validators with 10 million accounts and 12,000 transfers/s ran on four cores of a machine with a load average above 100. The two programs ran once, at the same time on different cores.
The nodes had niceness 9.

| | First gate | Later gates, beside 16 busy loops of niceness 0 on the same cores |
| --- | --- | --- |
| Before | 76.6 s, which ended the run | Not reached |
| After | 3.8 s | 21.2, 10.0, 12.1, 12.1, 24.0, 14.9, 12.3, 9.9 s |

**What remains.** The gates no longer grow, but they are long. The keys thread is still 10 steps nicer than its node, and in that run it waited 1 to 3.5 s for a core after steps of 3 ms.
The normal priority should shorten that on a dedicated host, and may raise the p99 after a freeze. It was not adopted, because no run on separate hosts has measured that cost. A comparison on two cores of the busy machine was
inconclusive: one program finished a single handoff, and the other had gates of 5.5 to 15.7 s. From 100 validators with `shared_cores`, both the DKG and the roots still run only on idle cores.

**Tests.** `a_slow_state_root_does_not_delay_a_dealing` charges 50 s of simulated time to the actor that computes a root. The scenarios in `slow_state_roots.rs` commit a transcript while no root finishes,
and require a signed checkpoint in each of seven epochs that are shorter than a root.
