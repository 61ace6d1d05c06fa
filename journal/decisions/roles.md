# The configuration states whether a node is a validator

## Problem

A [validator with the wrong key file](../bugs/wrong-key-file-erased-coverage.md) and an [API node on a copy of its directory](../bugs/copied-directory-not-ready.md) have the same files, and need
opposite results. Three attempts to infer the difference were undone.

## Options

| Option | Result |
| --- | --- |
| A required `role` | Every existing configuration would fail |
| Default `observer` | Every existing validator would stop voting |
| **Default `validator`** | Chosen. It refuses only a record that covers a key of the current or the frozen set which the key file lacks. An existing non-voting node covers no such key, and starts as before |

The refusal follows the replay of the journal, because the sets come from the state. It precedes every change of the safety record and of the witness.

An observer exits if a set names its key. Voting silently would contradict the setting, and abstaining silently would cost the chain that stake. The first version ended the coverage before it made
that check, so one start with a mistaken role made an intact validator wait for its nonce. A process test found that, and the check now comes first.

A record of release 0.3.0 names no keys. It is refused if it [shows a vote](../bugs/old-observer-refused.md) in the current or the previous epoch, and neither that set nor a live one names a key of the file. That replaces a search through every stored set.

## Cost

The old machine of a moved key needs `--restored` or `role = "observer"` once. A refused start keeps the coverage, so it is no evidence that the key has run elsewhere.
