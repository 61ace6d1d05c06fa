# The Rust `Client` alternated between overloaded nodes

## Symptom

A model tester listed two nodes at their connection limit and an idle third. One in three calls of `handoff submit` never asked the third, and expired.

## Cause

A retry went to the most recently responsive node other than the last one, and an answer of 429 makes no node suspect. Hedges and the replacement of
a silent node used the same selection. The replacement also ignored the backoff: one submission sent 8,192 requests to an overloaded node in 4 s.

## Fix

A node that has failed for this submission comes after the others, and once all have failed they are asked in turn. A replacement waits for the backoff.

## Test

`an_idle_node_is_asked_before_an_overloaded_one_is_asked_again` and `the_replacement_of_a_silent_node_is_retried_with_a_backoff` in
`crates/client/tests/failover.rs` failed before the fix.
