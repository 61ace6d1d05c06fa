# Validators with 3% of the stake stopped all transfers with pings

A model tester let 12 small validators repeat the consensus `Ping`. No transfer committed in 20 s. As many `Abstention` messages did no harm.

**Cause.** Each ping got a pong, which is a system call on the replica's thread. The earlier fix had covered only the transport's pings.

**Fix.** Each validator has a token bucket of 200 pongs a second, which is 20 times the honest rate. Where the ping interval is below 10 ms, the rate is twice the honest one. The burst of one second covers the pings that wait through a stall.

That alone was not enough. With a load average of 140 on 32 cores, 5 blocks committed in 20 s, as before: the mailbox was first in, first out, and held 7,900 pings of each sender. So peers now take turns of
128 messages once a batch has 1,024 inputs. A shorter batch takes the same path as before. Lowering the quota instead would have paused an honest connection, with all of its channels, in each burst.

**What remains.** From reading, `CheckpointRequest` has no budget for its responses either.

**Tests.** `a_flood_of_pings_uses_only_its_senders_budget_of_pongs` and `one_peers_backlog_keeps_its_order_and_does_not_delay_another_peer`.
