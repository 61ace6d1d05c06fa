# An intact report did not count a generated key

A model tester ran `keys add` on a stopped validator and rotated to that key. `recover report --intact` then did not count its stake, so a lossless plan
was reported as lossy.

Only a running node read `generated_keys/`. The rule is now `SafetyRecord::cover_generated_keys`, which the node, the report and the check of a
report in `recover apply` and `export` all use.

The test is `an_intact_report_covers_a_key_that_was_generated_while_the_node_was_down` in the CLI's `restarts.rs`. It failed before the fix.
