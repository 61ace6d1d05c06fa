# One validator could exhaust the relay budgets of others

A model suspected this from the code. It has tests on routers, but was not reproduced on real processes.

| Excess of one member | Cause | Fix |
| --- | --- | --- |
| Probes on a route with several relays | The probes of all origins shared one budget on each link | Each origin has its own |
| Probes on any route | The acknowledgements were charged to the honest destination, whose own probes were then dropped | They are charged only to a small budget of the pair, which also limits the probes |
| Messages | The budgets admit more than a slow thread can verify, and it served packets in arrival order | [Origins take turns](relay-backlog.md) |

`excessive_probes_of_one_member_cost_no_other_member_a_route` and `an_origin_that_overloads_a_relay_displaces_no_other_origin` show the fixes.

## Open: replays by a former relay

A Byzantine member that has relayed an origin's packet can repeat it. If two more relays follow, the copies spend the budget that the origin's honest routes
have on the same link. That holds for messages, and for the probes of that pair. The expected failure
`replays_of_a_former_relay_displace_no_message_on_an_honest_route` shows it for messages.

An attempt divided each shared budget fairly among its paths, by dropping the busiest path's packets first. The test's honest route needs 80% of the budget,
and 77 of its 100 messages arrived. A former relay with several old paths would take more, so the attempt was undone.

These fixes were considered, and not built:

- Budgets for whole paths only. A Byzantine origin can invent paths, and so would have no limit.
- A replay window at each relay. Probes have no sequence number, and a Byzantine destination can make an origin sign messages for any number of sessions.
- Remembering the hashes of recent packets. The former relay can keep more packets than the next one remembers.

A fix needs a signed value by which a relay can tell that a packet is outdated, across restarts of the origin and without synchronized clocks.
