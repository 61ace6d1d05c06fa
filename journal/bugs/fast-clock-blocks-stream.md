# A node with a fast clock blocked its own stream and deposed leaders

A model tester started an API node with a clock 10 minutes fast, and submitted 500 transfers that expire after 60 s by that clock. All got
`pending`, and another sender's valid transfer then expired on that node. One such transfer on a validator with 40% of the stake caused 58
view changes in 100 s instead of 5 or 6.

Admission measured `max_expiry_ms` from the later of chain time and the node's clock. The proposers dropped the transfers by their own
clocks. So the transfers stayed in flight, held the stream's credit, and were overdue under every leader. The adoption of an appeal had the same mistake.

An item now enters a stream only if it expires at most `max_expiry_ms` and 2 s after the head's timestamp. A submission that only the node's
clock allows waits for a barrier, as that of an unknown sender does, and is then judged by the new head. A refusal without the barrier is wrong
on a node that was just resumed: `a_resumed_node_with_an_old_head_admits_the_longest_lifetime` fails with it.

Costs:

- Such a submission takes one more commit. It shares the 1,024 slots of unknown senders, beyond which the answer is `overloaded`.
- Chain time stands still until a leader with a slow clock is replaced, after about 2 s. A lifetime near `max_expiry_ms` then
  [waits for its admission](lagging-chain-time-refused-transfers.md). It used to be admitted, and that leader dropped it.

These tests in `crates/simulator/tests/scenarios/admission.rs` fail without the fix, the last two with 22 timeouts instead of 4:

- `late_expiries_do_not_block_the_stream_of_a_node_with_a_fast_clock`
- `a_late_expiry_submitted_to_a_validator_with_a_fast_clock_causes_no_timeouts`
- `a_late_expiry_appealed_to_a_validator_with_a_fast_clock_causes_no_timeouts`
