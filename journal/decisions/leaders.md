# Stable leaders or rotation

## Problem

The leader decides the tail when validators fail. With rotation, every dead validator's turn costs a timeout until
some reputation excludes it, and a client's node must aim each transaction at a moving target. With a stable leader,
a failure matters only if it hits that one node, but a bad leader stays longer.

## Measurements

Both designs are in the product: `leader_term_rounds = 1` is rotation, and the default is 64.

| 150 validators, 4,000 transfers/s | Steady p50, ms | Steady p99, ms | Handoff p99, ms |
| --- | --- | --- | --- |
| Five regions, rotation ([wan.md](../measurements/wan.md)) | 633 | 2,261 | 1,965 |
| Five regions, terms of 64 | 556 to 863 | 1,032 to 1,098 | 1,142 to 1,297 |
| One machine, rotation | 98 | 200 | 469 |
| One machine, terms of 64 | 87 | 123 | 135 |
| One machine, `faulty_dealers`, rotation | 110 | 251 | 440 |
| One machine, `faulty_dealers`, terms of 64 | 90 | 158 | 275 |

The one-machine rows are one run each at a 40 ms interval, the first two with the same seed. The host withheld 37 s of CPU
time from the third and 8 s from the fourth. Rotation's 469 ms is one timeout in one handoff; its other two were 155 and
157 ms. An earlier comparison shared the machine with compilers and decided nothing. Terms win on both networks.

## Replacing a leader

A killed leader's connections close, and validators time out at once, without waiting for the timer. A paused
leader costs the round timeout, 250 ms on one machine. So the difference between the two is what the closed-connection
rule gains. The leader fails at a freeze, for 3 s. The cells are the longest commit gap and the handoff's p99, in ms, from
one run for each row.

| | Killed | Paused |
| --- | --- | --- |
| 4,000/s, terms of 64 | 101, 265 | 357, 475 |
| 8,000/s, terms of 64 | 172, 291 | 299, 610 |
| 4,000/s, rotation | 117, 279 | 231, 544 |

Rotation has the shorter gap under a pause, but not the lower p99.

## Censorship

A leader can leave a transaction out for its term: 2.6 s on one machine, and 8 to 15 s across regions, against one round
with rotation. A Byzantine leader can also pass the lead to an ally whenever one is among the next term's four
candidates. With a third of the stake, that holds for 1 - (2/3)^4 = 80% of terms, so five terms in a row on average,
which across regions is about the SDK's default expiry of 60 s. With a tenth of the stake it is 1.5 terms. These are
calculations. A network that fears censorship more than the tail should set shorter terms in genesis.
