# The nodes enforce that a plan's intact reports were current

## Problem

A lossless plan needs intact reports from stake that intersects every quorum. A report is a file, and its node can vote after writing it. In a model tester's run, one such report
[lost 100 acknowledged transfers](../bugs/plan-resumed-without-intact-stake.md). Only the first option below was in the product, and only the last was built.

## Options

| Option | Verdict |
| --- | --- |
| Compare the times of reports and vote counters | It stays as an early warning. It trusts the clocks, and a counter from a backup looks like one that has outlived its disk |
| Trust no vote counter | It would stop the tester's case, but not one with a wrong clock |
| An intact report disables its node until a plan is applied | A rehearsal needs a command that undoes this, and the report is outdated after that command |
| Every plan begins a generation | Clients would learn of the loss, but the transfers would still be lost |
| `apply` prints a receipt, which the other operators pass to a second command | It adds an exchange to every recovery, and breaks the documented steps |
| Wait for any response of the intact validators | One that runs without the plan responds too, and [responses cannot replace a proof](witnesses.md) |
| **Wait for attestations of the plan's hash** | Chosen |

## The rule

`apply` stores `journal/plan`, with the hash and the live sets in which the node's report was not intact. For those, the node asks the members, and resumes once the attesters
intersect every quorum. An attestation states a fact that stays true, so it needs no challenge.

- A node stores that it needs attestations before the plan's record, and that it can attest after that record. So no crash lets it resume unchecked, or attest while it can vote from its old record.
- A node that has its attestations attests too. Otherwise a validator that starts late could not replace a failed intact one, although the chain had run under the plan.
- A committed nonce removes the file instead. That node has no evidence about the plan, and needs none.
- A plan that admits a lost commit needs no attestation, since it promises nothing above its locks.
- A damaged file counts as a restored directory.

The two messages go only to the members of a plan, which run one release, and an earlier release ignores them. Release 0.6.0 also ignores the file, and so does not wait.

The rule only delays a resumption, so the models, in which a validator may resume at any time, cover its safety. No model has the attestations themselves.

## What remains

`recover plan` can still print `is_lossless: true` for outdated reports, because the same files are right if the node has not run since. The chain does not resume from that plan.
