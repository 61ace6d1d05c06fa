# A stopped node hid a permanent refusal

**Symptom.** A model tester listed a stopped node beside one that answered `invalid_request`. `balance` exited with 4, and TypeScript retried for 60 s.

**Cause.** Both treated every refusal like `pruned`, which another node may not repeat.

**Fix.** After `invalid_request` or `too_large`, each other node is asked once, and the refusal is the result unless one succeeds.

**Test.** `an_unavailable_node_does_not_hide_the_refusal_of_a_request` in `crates/cli/tests/api/node_selection.rs`, and "a stopped node is not retried after
another has refused the request" in `clients/typescript/test/failover.test.ts`.
