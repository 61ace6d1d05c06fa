# How a plan selects and begins a generation

**Problem.** No model covered `handoff recover` with a loss, and a plan did not know which history a report belonged to. It guessed from block fingerprints and the times of
log samples, and [missed forks](../bugs/fork-below-the-journals.md) whose evidence was pruned.

## The model

`crates/model/src/generations` has three honest validators and one that signs and replays everything. Two honest votes form a certificate in one step, and a term has one round.

| Configuration | Blocks | States |
| --- | --- | --- |
| One recovery, with backups | 3 | 742,461 |
| Two recoveries, with the same backups | 2 | 282,524 |
| One recovery with two live epochs | 3 | 78,558 |

The four tests take 14 s together. One recovery with four blocks had not finished after 270 s on a loaded machine. Two live epochs with four blocks passed with 1.7 million states, in an
earlier version that had a margin of one term and no separate recovery proof. That version also missed the first counterexample below, which needed four blocks there.

The first rule for stragglers was "adopt if the committed head is at or below the branch". It has two counterexamples, which were found while writing the model and are now mutations:

- **Siblings.** A node commits round 1 in generation A, which branched at round 0. Generation B comes from a newer backup, and branches at round 1 of the original history. The head
  is at B's branch, and is no ancestor of it. The node must compare its head with the branch of every generation that only one lineage has.
- **Two live epochs.** A node in the next epoch has executed the whole tail of the branch epoch, which can end above the plan's lock there.

The checker also refutes votes without a domain, a split at the abandoned term, a plain counter, a plan that accepts a discarded head, and one intact report of four.

## The parent

| Option | Result |
| --- | --- |
| The highest generation in any report | If `apply` fails on the node with the newest blocks because it ran again, the others already store the generation. The next plan would refuse that node as discarded history, although nothing had replaced its blocks |
| **The highest generation in which a report has a block or a certificate** | A repeated attempt can include a better disk. The model checks this rule. A plan that skips a reported generation always begins a higher one |

A crash between the lineage and the safety record leaves a lock whose round now names the new domain. A later report drops each certificate that fails under its own lineage, or the
plan would take it for a block of the new generation and refuse the report as invalid. `apply` also suspends voting before it stores the lineage.

## Lower reports that nothing proves

| Option | Result |
| --- | --- |
| Log samples, as before | 512 KiB for each report, and no proof. Deleted |
| Refuse such a report | Backups of different ages are the ordinary case, and nearly all would be refused |
| `apply` deletes the unproven entries | They can be the only copy, and the node's own journal replays them at the next start |
| Lower the served size until they are proven | One permanent gap would hide every later entry too |
| **Withhold only that range** | The history stores it in `history/unproven`, and treats it as a gap for entries, receipts, ids and account pages. It is served again when no gap separates it from a later verified entry |

The cost: if no node keeps the entries between that range and the plan's state, the range stays withheld although it is probably right.
