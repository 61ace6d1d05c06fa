# The SDKs did not ask a live node after silent ones

## Symptom

A model tester found this at `6d5550b`. With three silent nodes before a live one, TypeScript failed after 63 s and the command took up to
15 s. With one silent node and 1,500 concurrent submissions, 363 failed in TypeScript.

## Cause

Requests to silent nodes used up the limit of three concurrent attempts, or the budget of hedges. After a timeout, TypeScript started again
at the same silent node.

## Fix

In Rust, only requests to nodes that send heartbeats count toward the limit. In TypeScript, an attempt past either limit starts once the
nodes of all open attempts have stayed silent for another second. The first case then took 4 s in TypeScript and at most 3 s in the command,
and none of the 1,500 submissions failed.

## Cost and limits

A submission can have one open request at each silent node.

## Test

"a live node is asked after any number of silent nodes" in `clients/typescript/test/failover.test.ts` failed before the fix.
`a_live_node_is_asked_before_the_requests_to_three_silent_nodes_time_out` covers Rust.
