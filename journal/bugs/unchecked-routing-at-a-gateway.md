# A proposal's routing could crash a gateway

**Found by** the search for planted bugs: seeds 957, 1813, 2377 and 2763 of `590be76` panicked without any planted bug. Campaigns of 250 and 500 fresh seeds on the same relaying code had not.

**Symptom.** `index out of bounds` in `LiveEpoch::get_identity`. Any validator could send such a proposal, since its signature was checked only later.

**Cause.** A gateway relays a proposal before consensus handles it, and only consensus checked the routing. That was harmless while the recipients came from a bitmap of members, which
checks itself. When the gateways began to send each other a copy as a confirmation, the list of aggregators became recipients too.

**Fix.** The gateway checks the routing first, and penalizes the sender. The bug was never released.

**A test that tested nothing.** My first regression test sent the proposal from the leader, and passed without the fix: it arrived after the valid one, and was ignored as a repetition.
The copy now comes from the gateway's own region. Always run a regression test against the unfixed code.
