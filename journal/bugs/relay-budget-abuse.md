# One validator could exhaust the relay budgets of others

A model suspected this from the code. It has tests on routers, but was not reproduced on real processes.

| Excess of one member | Cause | Fix |
| --- | --- | --- |
| Probes on a route with several relays | The probes of all origins shared one budget on each link | Each origin has its own |
| Probes on any route | The acknowledgements were charged to the honest destination, whose own probes were then dropped | They are charged only to a small budget of the pair, which also limits the probes |
| Messages | The budgets admit more than a slow thread can verify, and it served packets in arrival order | [Origins take turns](relay-backlog.md) |

`excessive_probes_of_one_member_cost_no_other_member_a_route` and `an_origin_that_overloads_a_relay_displaces_no_other_origin` show the fixes.

## Replays by a former relay

A Byzantine member that has relayed an origin's packet can repeat it. If two more relays follow, the copies spent the budget that the origin's honest routes
have on the same link. That held for messages, for the probes of that pair, and for the origin's turn at a slow relay.
`replays_of_a_former_relay_displace_no_message_on_an_honest_route` showed it for messages: 9 of 100 arrived.

An attempt divided each shared budget fairly among its paths, by dropping the busiest path's packets first. The test's honest route needs 80% of the budget,
and 77 of its 100 messages arrived. A former relay with several old paths would take more, so the attempt was undone.

These fixes were considered, and not built:

- Budgets for whole paths only. A Byzantine origin can invent paths, and so would have no limit.
- A replay window at each relay. Probes have no sequence number, and a Byzantine destination can make an origin sign messages for any number of sessions.
- Remembering the hashes of recent packets. The former relay can keep more packets than the next one remembers.

### Fix

Each hop remembers the highest verified sequence number for each origin, destination and kind of packet. A packet that does not exceed it is *outdated*, and has
separate budgets and a separate flow. It is not dropped, so an honest packet that counts as outdated only competes with the replays, as it did before.
A probe's number is the upper half of its nonce, which the acknowledgement repeats. An origin starts counting at its own system time in microseconds, so its numbers rise across restarts,
and no clocks are compared. The wire format is unchanged.

Without the separation, `replayed_probes_end_no_honest_route_even_after_a_restart_of_the_origin` delivers 322 of 500 messages, and
`replays_delay_no_message_on_an_honest_route_at_a_slow_relay` 358. Without the start time, the former delivers 292.

### Cost and limits

- A Byzantine origin can spend both budgets of a link, and has two turns in the queue. The limit of each path is unchanged.
- A hop stores 144 bytes for each of at most 65,536 pairs. Further pairs have no protection against replays.
- An origin that restarts with a clock behind its previous start can lose the protection until its next restart.
- A packet that was withheld, or that a hop's earlier process saw, is charged to the regular budget once, unless a later one of its stream has passed.
