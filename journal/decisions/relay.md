# Relaying between validators without a link

With four validators, one pair cut and a third stopped, 3/4 of the stake was running and connected, but reads failed
under the unreachable leader and the switch never committed. Consensus, the DKG and sync each assumed a full mesh.
The fix is below all three, so that a new message type cannot miss it.

## Finding routes

These options were compared by counting messages. Only the last was built.

| Option | Why not |
| --- | --- |
| Flood each message that lacks a link | A stopped validator looks like a missing link, so every vote to it would be flooded |
| Flood link states | When 50 of 150 validators stop, 100 announcements cross 10,000 links: a million packets, during an incident |
| Random walks | Cheap, but a walk of eight hops finds a single bridge between two groups of 75 about once in 700 tries |
| Use a neighbor's verified route | A relay that forwards the neighbor's packets and drops ours is never replaced |
| Ask one member at a time for its links, and route at the source | Chosen. 50 stopped validators cost 200 to 1,000 packets a second in the whole network |

The price is the time to find a rare link: one query for each neighbor. In the usual case nearly every neighbor has
the link, and a route exists three round trips after the 0.5 s delay.

## Byzantine relays

Probes alone do not verify a route, since a relay can read the packet type. So an acknowledgement reports gaps in the
sequence numbers, from the bitmap that also stops replays. A query to a distant member travels inside a regular probe
for the same reason. A lossy route stays in use until its replacement is verified, so a false alarm costs one probe.

A failure does not show which relay caused it. My first idea was a fixed penalty for each relay of a failed path. On
paper it fails: three Byzantine paths that each share two of an honest path's three relays raise its cost by 6 and their
own by 5. The cost is therefore random, in a range that grows with failures up to a cap.

Budgets keyed by origin would let anyone who replays an honest origin's packets spend that origin's budget. They are
keyed by the path so far, which cannot be forged when its members are honest. Routes with several relays also share a
budget on each link, and [replays have a separate one](../bugs/relay-budget-abuse.md).

I first counted relayed packets toward a validator's buffers, whose largest holder is disconnected. That would have let
Byzantine members close the link between two honest validators by routing through it. They have their own budget now.

## Replays

A timestamp would make delivery depend on clocks, and a counter would need a disk. The destination samples a session
for each origin and hands it out in acknowledgements, with the next sequence number, so either end can restart.
