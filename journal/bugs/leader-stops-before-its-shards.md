# A leader that stopped between a proposal and its shards cost a timeout

**Found by** [a scaled simulation](../decisions/faults-at-the-peak.md#a-scaled-simulation) of 100,000 transfers/s, with a worst window of 2,195 ms. No run on real hosts has shown it.

**Cause.** A large block's header leaves before its shards. If the leader stops in between, the header is everyone's tip and nobody has its payload. A standby proposes only on a complete branch, so none claimed the term,
and all nodes fetched the block until the term timed out. At the peak, a leader spends several milliseconds of every 75 in that state.

**Fix.** A tip without its payload is contested, like a late one. Once the leader is silent, the first standby claims that tip's round. No voter that lacks the payload has voted for it, and the voting rules are unchanged.
The second standby does not do so, because its locality may be the only one without the shards. Nor does the standby of a leader that has resigned, whose shards are on their way.

**Remaining.** If the lost block is a handover, the term still times out. If only the standby lacks the payload, its claim is refused by the voters that have it.

**Test.** `a_leader_that_stops_between_a_proposal_and_its_shards_is_replaced_without_a_timeout`.
