# Checks of the first fixes after 0.6.0

All testers were models. Everything ran on one machine with 32 cores, mostly at a load average of 100 to 200.

| Check | Result |
| --- | --- |
| The scripts of 60 reported bugs, on release programs | 59 pass. The set-up of the one for unread entries fails on old and new programs, because its `pay` exits with 6. A copy that repeats that command passes, and a second tester found it as strict |
| 2,000 simulator seeds from 70,100,000, before the takeover margin was restored | No failure |
| An independent checker of the promises, after the fixes, on a new chain and on one from 0.6.0 | No violation in 88,292 requests, 32 faults and 102 handoffs |
| Three testers of the code before the fixes | Five halts and delays, and no loss or wrong answer. The three in the clients are fixed |
| Four testers of the fixes | 18 finds, several of them regressions. 17 are fixed, one of those only by a truer message. `pay` still refuses the files that only 0.6.0 accepted |
| One tester of those further fixes | Four finds. One is fixed, and three are known issues |

Random faults again found nothing. Every find came from reading a fix, and combining it with a second feature and one fault. Each layer of rules about what counts as a copy had a new hole, since the stores' identities and
provisional state are decided outside any state machine that the simulator drives.
