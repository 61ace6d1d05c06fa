# Validators with 3% of the stake stopped all transfers with pings

A model tester let 12 small validators repeat the consensus `Ping`. No transfer committed in 20 s. As many `Abstention` messages did no harm.

**Cause.** Each ping got a pong, which is a system call on the replica's thread. The earlier fix had covered only the transport's pings.

**Fix.** Each validator has a token bucket of 200 pongs a second, which is 20 times the honest rate. Where the ping interval is below 10 ms, the rate is twice the honest one. The burst of one second covers the pings that wait through a stall.

**What remains.** The mailbox is still first in, first out, and from reading, `CheckpointRequest` has no budget either.

**Test.** `a_flood_of_pings_uses_only_its_senders_budget_of_pongs`.
