# Heartbeats and buffers for 1,000 validators

## Heartbeats

Release 0.4.0 sent a heartbeat on every connection each 2.5 s, or each 7 s with `shared_cores`: 800 packets a second at 1,000 validators.

| Option | Verdict |
| --- | --- |
| An interval that grows with the set | At 20 heartbeats a second, a paused validator among 1,000 would count as connected for 150 s |
| TCP keepalives | The kernel answers them for a paused process |
| Pings only after unanswered messages | The status would never name a paused validator to which this node sends nothing |
| **A fixed rate of pings, with shared suspicions** | Chosen: 32 packets a second on an idle node |

One node had idle loopback connections to peers that pinged it at the rate of a full mesh. This is the CPU time of its network thread, from one run each on a busy machine.

| Peers | Heartbeats | Pings |
| --- | --- | --- |
| 150 | 5.5 ms/s | 3.0 ms/s |
| 1,000 | 41.6 ms/s | 3.4 ms/s |

The price is older round trips: one sample of each peer every 19 s at 150 validators, and every 125 s at 1,000. A single idle link that fails silently
also goes unnoticed for that long, unless a message is sent on it.

The first attempt at this measurement never connected 1,000 peers, because the network thread was saturated. The test's 3,000 threads had magnified the
quadratic update of quotas that `../measurements/returning-validators.md` describes.

## Buffers

Each validator could hold 4 MiB of unprocessed and 8 MiB of partial messages. All now share budgets and one reserve.

Closing the largest holder past a global limit does not work: 333 Byzantine peers that each hold a little less than one page would get every honest
sender of a page disconnected. So holders are ranked by bytes multiplied by time. Reading pauses only for a budget of complete messages, which the replica
always drains. Counting partial messages in that budget could pause every connection for ever.
