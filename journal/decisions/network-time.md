# Network time

**Problem.** Each validator voted by its own clock, behind a filter that delayed a jump by 10 s. One shared time source could then move chain time for good, and
[stop the handoffs](../bugs/corrected-clock-jump.md) until real time caught up. [One slow clock that the quorum needed](../bugs/slow-clock-in-the-quorum.md) stopped transfers.
Five tests were expected failures. A model designed and built this replacement. [The manual](../../docs/protocol/network-time.md) has its rules.

**Decision.** The voting rule stays, and the clock that it reads changes. Network time is the uptime plus an offset that only more than half of the total stake can move.

## The first design, and what replaced its parts

The first design carried the system clock in the handshake and in pongs. If more than half of the stake agreed within 500 ms, their median was the target. A starting node stepped to
it, a running one slewed by 1%, and one that was 2 s from live commits stepped toward chain time. These changes come from reasoning, and each has a test.

| Part | Counterexample | Replacement |
| --- | --- | --- |
| The median of a window of 500 ms | Byzantine stake can be that window's median, and clocks that disagree give no target | The two order statistics at half of the *total* stake. Time stays put between them. No window exists |
| A report is the sender's clock | A pong that waits in a queue shows a slow clock. On an overloaded host, all nodes would pull each other back | A report is an interval, from the ping's departure to the pong's arrival |
| A starting node steps to the median of the system clocks | While all clocks are an hour ahead, each restarted node takes that time, and a rolling restart moves chain time | Pongs also carry network time, and a node steps to that. System clocks only cause a slew |
| A node steps toward chain time | Without a target, a Byzantine leader could ratchet two groups of voters past each other | A step needs a majority's network times. Chain time only limits it |
| A node is synchronized at its first target | After a power loss, machines that start before their time service agree on 1970, and then slew for millennia | No node synchronizes while it is behind chain time. An unsynchronized one reports its system clock, or the wrong time would sustain itself |
| The handshake carries the clock | Relayed peers have no handshake, and the simulator would need a model of it | Only pongs carry it |
| Only a majority moves a starting node | With one of four validators down, [restarts one at a time added up](../bugs/restarts-add-up-to-a-clock-jump.md) to a majority | Synchronized validators with more than 1/3 of the stake also move it |
| Nothing for a joiner | It has no pongs before its epoch. If the right clocks of the new set hold exactly half, a slow joiner stays slow, and the check that withheld its `Ready` is gone | A joiner that is more than 2 s behind chain time starts from chain time |

These options were not built:

| Option | Problem |
| --- | --- |
| Timestamps in votes, with a quorum's median as block time | Distinct messages break BLS aggregation, and just over 1/3 of the stake could move time for good |
| Clocks in `Probe` and `Progress`, only while a node is in doubt | Those answers carry certificates and start catch-up requests, and a node with a wrong clock would send them for good |
| Network time in the host, as the filter was | The node and the simulator each had their own code for it, and the trusting period would need a second clock everywhere. The replica now owns the clock, and `Host::get_time` stays the system clock |

## Costs

- A pong has 17 more bytes. No packet is added, and two message types are gone.
- Pings rotate by stake at 10 a second. So a validator that starts with a wrong clock needs about 7.5 s for a majority of 150 equal validators, and does not vote meanwhile. That figure is computed.
- The stake that can move chain time by a simultaneous restart with slow clocks falls from 2/3 to 1/2. Forward it stays 2/3, plus validators that start meanwhile.
- A *right* jump of all clocks also takes 100 times its size, as after a pause of all virtual machines. A simultaneous restart applies it at once.
- The trusting period reads the unfiltered system clock. A forward jump by that period used to be ignored for 10 s, and now stops the node at once, until its correction.

## Tests

Four of the five expected failures pass with their inputs and limits unchanged. The fifth asserted that a handoff *waits* for a slow clock. That validator now votes, so it and two passing
tests with the same premise assert that handoffs and transfers continue, and that the validator stays active.

The simulator's switch that let a skew bypass the filter is now `Fault::NetworkTimeSkew`, which no report corrects. The tests of leaders with wrong timestamps use it, as does half of the campaign's clock faults.
The other half moves the system clock by 100 times as much as before. A wrong guess: that fault cannot put chain time ahead of all nodes, since pongs in flight when it ends keep the skew. A simultaneous restart does.

Seeds 7100000 to 7100319 passed, with 90 clock faults and five prolonged ones. One run of `scenarios/small/clock_skew.toml` on seven processes of a busy machine had no timeout or
takeover, and a longest commit gap of 42 ms.
