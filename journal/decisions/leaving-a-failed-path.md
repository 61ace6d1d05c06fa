# Leaving a stopped gateway or a lagging node

## Problem

At 100,000 transfers/s with ten validators paused, the p99 of any 3 s must stay under 1 s, at a p50 of 470 ms. A transfer thus cannot afford a second commit's delay. Reading the code showed four paths that could cost one. The
traces of 170 hosts have no record for each batch, so they could not rank them.

| Path | Remedy |
| --- | --- |
| Gateways are chosen by stake, so the ten largest hold about 30% of those roles. After one overdue receipt, an origin resent nothing for 255 ms, also if its next gateway was paused too. Any later resend could move it back | The pause applies to each gateway. A late one is avoided for 2 s, and the stream goes directly while all are silent |
| A gateway confirms a segment on arrival. If it stopped before relaying it, that segment waited for the inclusion bound | The resend includes what is in flight since 50 ms before the last confirmed segment |
| A client hedged a lagging node's batch only after a later batch had committed. A batch that the node had not forwarded then took two commits | It hedges once the node has lagged for 100 ms. It also gives a node's turn to the next one if that has less in flight |
| Hedges could use up the budget that the replacement of a failed node needs | The hedges of batches leave half of it |

## Options

| Option | Verdict |
| --- | --- |
| A receipt only after the relaying | Not built. It would also reveal a slow verifier, but the gateway must follow each segment through its queues, and the timeout must allow for its turn |
| Resend the whole window | Rejected. Under a leader's backlog, most of it waits at the leader |
| Send directly whenever all gateways were late | Rejected. In a general shortage, that multiplies the leader's packets. A late receipt therefore shows that a gateway is slow and not silent |
| Hedge at once if a node forwards late | Rejected. Under a leader's backlog that marks the busiest lanes, and the copies would take the leader's time |

## Results

In the simulator, with 28 validators under load and two of three gateways paused in each group, the slowest probe took 400 ms before and 280 ms after. With one paused, it took 286 and 282.

The clients' rules have tests against mock nodes, and no measurement of their own. On 170 hosts with all changes of `45da64af`, the requests for each transfer fell from 1.04 to 1.02, and the worst window from 2,732 ms to 1,249
and 1,615. Both of those windows had changes of the leader. A pause caused at most 6,600 resent transfers in half a second.
