# Leader faults in the harness, and load from several machines

All figures are single runs on a 32-core machine that other builds shared.

## The worst window

A failure can delay the freeze, and so move the slowest transfers out of the handoff's window. The report now gives
the worst p99 of any 3 s. The first version computed a p99 for a window at every 10 ms, which reads each transfer
300 times. The present one bisects the p99: a window reaches a value if more than 1% of its transfers do, which one
pass with two indices decides for every window. It is exact, and needs about 20 passes.

The first run with several drivers showed a handoff p99 above the worst window's, 543 against 529 ms. Such a run begins at
an epoch's start, so the window of the switch *before* the load held the warm-up. That switch no longer counts.

## A slow leader

The injector sees only messages, so it cannot make the replica build a block later. It holds the proposals instead, and
releases each 85% of the silence margin after the time at which the voters expect it. A constant delay is the older action
`slow`, which leaves the pace as it is. Faulty nodes drop their complaints but sign timeouts: a node that signed none is
not a candidate for the next term, which would weaken a coalition.

At 150 processes and 4,000 transfers/s, a slow leader kept the lead for 1,207 ms, for 939 ms if it also omitted
transactions, and for 1,438 ms when it began at the transcript. A censor kept it for 925 ms. With 30% of stake
slow, two of its nodes led in a row for 2,045 ms in all; with 30% censoring, one led for 991 ms. The first measurement missed
leaders that churn had since removed, because it matched them by node index. It now matches accounts.

## The overlap and the aggregators

On one machine the overlap lasts tens of milliseconds, and the status does not show it. So the leader's own process
sends itself SIGSTOP when it has executed the switch block, and the harness applies the action to the process that stopped.

One machine is one locality, which has no aggregators. The action `regions` delays messages and raises the reported round
trips. At first it changed nothing but the latency, because a node with `shared_cores` ignores round trips: no aggregator
was ever replaced. Without that setting, ten validators 20 ms apart went from a latency of about 180 ms to a p50 of 101 ms
(the block interval also fell from 50 to 25 ms), and the leader replaced the withholding aggregators.

## Several drivers

One process with eight threads offers at most about 185,000 transfers/s. Asked for 500,000, it sent 14 s late.

| Option | Result |
| --- | --- |
| Cheaper signing | Signing is about 75% of 43 µs. Even free signing would not take one machine's link to 500,000/s of JSON. Not built |
| Signing before the run | It needs expiry times in advance, and memory for every transfer. Not built |
| Drivers that each check the log | Each would read the whole log, and none would see the order between drivers. Not built |
| Drivers that upload their records to the first | Chosen. Three drivers offered 120,000/s with a send delay p99 of 1.1 ms, and 300,000/s with 5.5 ms |

The drivers need no protocol to start or stop, because each sees the same epochs through the API. The check of real-time
order needs one clock. Trusting the machines' wall clocks could report a violation that is only skew, so the upload measures
the offset and its bound, and the check widens the other drivers' times by it. That would weaken the check among one
driver's own transfers, so each driver runs that part itself before it uploads.

The SDK retries a 429 for 75 s. Past the capacity that fills the limit of transfers in flight, and the offered rate falls
to the committed one. With `retry_overloaded = false`, four validators that were offered 300,000/s committed 132,000/s and
refused the rest with a p50 of 25 ms.
