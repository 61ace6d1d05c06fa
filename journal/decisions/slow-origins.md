# Clients avoid a node that sends late

## Problem

With the ten largest validators sending 300 ms late, the p99 was 724 to 778 ms against a target of 600. [A trace](../measurements/peaks-on-separate-machines.md) showed that consensus lost only 55 ms.
The tail was the 6% of transfers that clients gave to those nodes. Their heartbeats were on time, and a hedge at 1.25 times the 90th percentile would arrive later than the first attempt.

The p99 of a 3 s window tolerates 120 slow transfers at 4,000/s, and those nodes get 235 a second. So clients must turn away within half a second, and hardly probe afterwards.

## Options

| Option | Verdict |
| --- | --- |
| The client sees a request overtaken | It takes a whole commit, about 450 ms, and each probe of the node costs another slow transfer. By calculation, 1.1% |
| The node refuses while its items are late | A leader could make every node refuse |
| The node sets a flag from its own timeouts | A slow link raises its own round trips, and so its thresholds, within a second |
| **The node reports how long its items take to return in a proposal, and the client compares nodes** | The figure is high about 100 ms after a normal node's would have ended. A false figure can only turn clients away from its own node |

An avoided node has no items. So while a heartbeat stream is open and the figure is above the margin, the node measures with barriers.

## Result

The first version still had 730 ms in most 100 ms bins. It reported the age of the oldest item, and each new barrier started that at 0, which drew clients back. The figure now falls only when an item is acknowledged.
The next run had a worst window of 516 ms, and slow transfers in only four bins.

If the leader is among the slow nodes, it takes about a second to resign. The run that had this reached 899 ms, with the first version. The TypeScript SDK follows only one node's heartbeats, so it cannot compare.
[Later work](slow-hosts-under-load.md#clients) covers nodes that execute late, in both SDKs.
