# Peaks on separate machines

## Questions

One machine has a fifth of a core for each of 150 validators, and no wide-area TCP. So it cannot answer these:

1. Why did 200 validators at 12,000 transfers/s build [a backlog](reference-runs-of-0-6.md) while blocks committed?
2. At 100,000 transfers/s, which thread of which role runs out of time, and what limits a block's size?
3. Why do ten validators that send 300 ms late raise the p99 to 761 ms?

The first needs 220 hosts, and the others 170 of them.

After the remedies, 170 hosts show whether the leader now has idle time at 100,000/s, what a leader's failure and an overload cost there, and whether clients avoid the slow nodes soon enough.
A third cluster checks the remedies for what that one showed, and the reference run after all of these changes.
