# The runs of release 0.6.0

## Questions for separate machines

One machine has a fifth of a core for each of 150 validators and no wide-area TCP, so it cannot answer these:

1. Under 10 ms of jitter and 0.1% loss, where does the time above the floor go now? The last such runs missed their targets, and had no traces.
2. What do 25 blocks a second save in cores, and cost in latency? That has only been calculated.
3. Does a set of 1,000 run at all, and what limits it?
4. Does the released program meet the reference run's targets, beside 0.5.0 on the same hosts?

The third needs 255 hosts, and the others the 175 of the reference run.
