# Ten reproductions that were inconclusive on 0.5.0

Model testers wrote these scripts for bugs of `6d5550b`. On release 0.5.0, five failed in their set-up, and five passed without evidence that they had reached their trigger.
Another model tester repaired copies, so that each fails in its set-up unless it observes its trigger. Each ran on real processes, with its trigger and without.

**Verdict: nine bugs are fixed. The growth of memory is bounded as documented.** The repaired scripts were not run on `6d5550b`.

| Bug | Why the script was inconclusive | Evidence of the trigger | Result on 0.5.0 |
| --- | --- | --- | --- |
| [Two providers' logs were not compared](../bugs/provider-logs-not-compared.md) | The fork reached the other node, which did not resume. That node now listens on another port | Heights 11 and 197, logs of 3 and 6 entries that differ at position 1 | `verify-balance` and `light-client` exit with 7, and the evidence is written |
| [A rotation and one lost disk](../bugs/rotation-and-lost-disk.md) | Unknown: the unchanged script passed 33 of 33 runs | The current set has the keys that were added while the node was down | A transfer commits |
| [One account grew the memory](../bugs/accounts-grow-memory.md) | It waited for 2.5 million commits, which the limit on new accounts prevents | 1.5 million transfers of 1 to new accounts | Exactly 1.1 million commit. The node grows from 78 MiB after 100,000 to 185 MiB, and stays there during 400,000 refusals |
| [Exit code 7 or 8 for an honest node](../bugs/lagging-provider-exit-code.md) | The observer had no `archives`, and never pruned | The observer answers 410, and later has a checkpoint of an earlier epoch | Exit code 4 in all five cases, and 0 in the controls |
| [An interrupted `recover apply`](../bugs/interrupted-apply-refused.md) | In one of nine runs, none of ten kills left a certified block above the committed height. It now tries 40 | The journal grew from 41 to 1,420 of 1,520 bytes | The second `apply` succeeds, and a transfer commits through that node |
| [`keys prune` deleted a live key](../bugs/prune-deletes-live-key.md) | The name's suffix gave the other chain another id. It now comes from a second dealing for the same specification | One chain id, two genesis hashes, and a live key that only the real chain names | Exit code 3 names both hashes, and the key stays |
| [A `pending` transfer was discarded](../bugs/pending-without-admission.md) | A node that is cut off now answers `stale`, which promises nothing. The transfer now expires 1.5 s too late to execute at once, and the cut follows the 202 | After 5 s without links, a validator answers `not_found` and the origin `stale` | It commits once the links return |
| [Added validators counted as checked](../bugs/genesis-unchecked-validators.md) | Any error counted as a pass | A total stake of 1,004,000, of which 4,000 was agreed | Every `deal` and `verify` succeeds with `unchecked: ["--registration"]`, and with `[]` in the control |
| [A rotation after an acceptance was not checked](../bugs/rotation-after-acceptance-unchecked.md) | Any error counted as a pass | With `--skip-reachability-check`, the same files rotate the keys | Exit code 4 names the identity, and the log does not grow |
| [A funded owner without free entries](../bugs/funded-owner-without-free-entries.md) | Neither script checked that the entries were used | The account lists no `free_actions`. An offeree's 66 acceptances are logged as `owner_in_use` | The 65th entry pays the fee and commits. After the offeree's entries, the owner's vote and rotation are free |
