# The peak with faults, on separate machines

## Questions

150 validators at 100,000 transfers/s need about 140 cores and wide-area TCP, so one machine cannot answer these. Each needs the 175 hosts of the reference run.

1. Before any change: which functions does a leader spend its time in, and which a follower?
2. What causes the worst windows at 100,000/s with the reference faults, and at 60,000/s with a faulty leader? Which nodes fall behind, and why?
3. What limits the committed rate under overload, and after an outage of 12 s?
4. After the changes: does the program meet the peak's targets, in runs that alternate with 0.6.0 on the same hosts?
After the first changes, a second cluster asks questions 1 to 3 again, and whether the run at 4,000/s is no worse.

A third cluster asks question 4.
