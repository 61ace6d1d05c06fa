# Route probes exhausted a link's relay budget

A model tester joined two halves of ten validators by one link, with eight keys in each key file. At most a quarter of the transfers
were acknowledged. Each relayed pair exchanged probes every 0.5 s, which alone needed 3,200 of the link's 2,048 signatures a second.

Probes now have budgets apart from messages, and a node with many routes through several relays probes them less often. It notices
their failures later: `docs/network.md` has the rule. `probes_of_many_routes_leave_room_for_messages_on_their_only_link` shows it.

The first version multiplied by all members. A second model tester found that one distant validator then took up to 13 s to replace a failed relay, instead of 3 s. The rule now counts
only the members on the node's side of the shared links: `a_single_distant_node_notices_a_failed_relay_promptly`.

## What is still open

The tester's run still fails. With slower probes alone, 0 of 3,880 transfers were acknowledged, and with separate budgets too, 408 of
2,806. With four keys, all 1,963 were, although seven terms timed out. At eight signatures a packet, the link carries 256 messages a
second, which is fewer than the votes of one half. `one_link_carries_a_vote_of_each_validator_for_each_block` is expected to fail.
The budget bounds the verifications that one member can cause, so a fix needs fewer signatures on the link.
