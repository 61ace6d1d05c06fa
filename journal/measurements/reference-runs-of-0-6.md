# The reference run after the rebuilt speed work

## Questions for separate machines

One machine cannot answer these, since 150 processes share its cores and it has no wide-area TCP. The simulator already meets the targets, and has been wrong about two-core hosts before.

1. With the ten largest paused, do the rebuilt changes bring the handoff p99 to 530 ms on 150 two-core hosts, and where does the rest of the time go?
2. Do localities stay whole under 10 ms of jitter and 0.1% loss?
3. What does a node cost in cores?

The smallest cluster that answers them is that of the reference run: 170 hosts and five drivers.
