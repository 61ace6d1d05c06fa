# Validators audit each other's votes

**Problem.** A validator that answered pings with `can_sign` and sent no votes never counted as inactive. The stake limits treated its stake as working. A fix must not
count a distant or small validator whose votes no certificate needs, and a minority must not be able to frame one.

| Option | Problem |
| --- | --- |
| Absence from certificates | They close at a quorum, and an aggregator chooses whom to omit |
| Aggregators report who sends them votes | Absence cannot be proved, and one locality's aggregators never hold the 1/3 of the stake that a placement needs |
| A vote in every pong | It costs 10 pairings a second on the commit path, and software that drops only its vote messages passes |
| The vote must name a committed block | It needs a history of hashes, and proves no more: a cheater can sign a hash that it has not verified |
| An audit fails after a fixed time | Byzantine leaders of consecutive terms could keep their proposals from the victim for that long |
| **A request for a recent vote, which fails after leaders with more than 1/3 of the stake have led** | Chosen. [The manual](../../docs/operators/participation.md#vote-audits) has the rules |

A slow validator discards votes that a certificate has overtaken, so it might have none to show. It already signed one of them a second, to tell a slow disk from a failed one. That vote's
payload may be unverified, so it is sent only once the commits have reached its round. The first version also sent such a vote after this node's timeout of its term. A campaign of 300 seeds
missed that, since most seeds end before an audit, but the simulator's signing check caught it in `the_backoff_covers_a_slow_disk_that_no_ping_reveals`. A vote of an abandoned term now stays unsent.

A wrong guess: any signature in a certificate first counted as evidence. But a withholder with a quarter of the stake leads every 40 s, and its own certificates have its vote. A leader's signature is now no
evidence, and only a vote that arrives directly closes an audit.

**Measurement.** The simulator ran 30 validators of unequal stake in five regions for 400 s, with epochs of 100 s and four seeds. One validator's votes and sums were dropped. In three
seeds, validators with 29% of the stake also sent no proposal to the five smallest.

| | Each of the four runs |
| --- | --- |
| Validators that failed their audit of the withholder | 29 of 29 |
| The withholder became inactive after | 119 s, at the second placement of epoch 1 |
| Failed audits of honest validators | 0 |
| Requests to honest validators | 891 to 958, or 0.08 a second from each validator |

**Cost.** A validator verifies at most one valid vote in 5 s. An invalid one postpones the next request by 60 s.

**Limit.** A validator that signs every vote and sends it only to auditors passes. So does one that withholds only while the quorum needs it, since a stopped chain records nothing.

**Campaign.** With the three intervals of the audits set to 0, so that short seeds have them too, seeds 7300000 to 7300399 passed after that fix.
