# Route probes exhausted a link's relay budget

A model tester joined two halves of ten validators by one link, with eight keys in each key file. At most a quarter of the transfers
were acknowledged. Each relayed pair exchanged probes every 0.5 s, which alone needed 3,200 of the link's 2,048 signatures a second.

Probes now have budgets apart from messages, and a node with many routes through several relays probes them less often. It notices
their failures later: `docs/protocol/network.md` has the rule. `probes_of_many_routes_leave_room_for_messages_on_their_only_link` shows it.

The first version multiplied by all members. A second model tester found that one distant validator then took up to 13 s to replace a failed relay, instead of 3 s. The rule now counts
only the members on the node's side of the shared links: `a_single_distant_node_notices_a_failed_relay_promptly`.

## The messages' budgets

With slower probes alone, 0 of 3,880 transfers were acknowledged, and with separate budgets too, 408 of 2,806. At eight signatures a packet, the link
carried 256 messages a second, which is fewer than the votes of one half. A leader's own budget was also too small for its blocks.

Each origin now has its own budget for messages on a link. Signatures are first charged to a common budget, so an origin keeps its share when another exhausts that.

| Common budget | Acknowledged in the tester's script |
| --- | --- |
| 8,192 signatures/s | 19% and 100% in two runs |
| 16,384 signatures/s, chosen | 98% in one run and 100% in four, with 0 to 9 timed-out terms |

One member can now cause 16,384 more verifications a second, which can occupy most of the router's thread. The script [failed again](relay-backlog.md) on a loaded host.
Verifying only the signatures of members was rejected: two honest nodes can briefly disagree on the members, so an origin could get an honest relay penalized.

`one_link_carries_a_vote_of_each_validator_for_each_block` and `one_link_carries_each_block_of_a_leader_to_each_validator` show the fix.
