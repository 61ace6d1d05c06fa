# Key pruning and the key warning overlooked suspended validators

**Found by** a model tester, who read the callers of the validator sets and then [followed the manual](../measurements/operator-procedures.md) on seven processes. No release had either bug.

| Steps, on a suspended validator | Result |
| --- | --- |
| `keys add`, and then `keys prune` without a rotation | The command deleted the registered key from `node.key`. The owner had to restore the file or rotate before it could resume |
| `validator rotate-keys` with the operator key, to keys that the node lacks | `handoff_has_foreign_next_keys` stayed 0, and `handoff_is_validator_suspended` fell to 0. So a stolen operator key ended the only alert, and the status had no warning |

**Cause.** `keys prune` read the current, the frozen and the pending set. If none named a key of the file, it kept only the newest. The warning needed a member of the current set, and the
suspension was found only by the node's keys.

**Fix.** `keys prune` also reads the suspended set, before and after the others, since a key moves in both directions. The warning and the suspension use the account in the node's
validator record if the current set lacks it. That also covers a rotation that a resumption follows at once. A standby ignores its record, since it has none of the validator's keys.

**Test.** `a_stopped_validator_is_suspended_after_a_vote_and_resumes` in `crates/cli/tests/api/suspension.rs`.
