# An export and a plan ignored `history/conflict`

**Symptom.** A model suspected this from the code, and another reproduced it. A node that refused to start because of a conflict exported its balances without
`--accept-loss`. A plan with its report could be lossless, and then left the file in place.

**Cause.** Only a node's start and a plan with a loss read that file.

**Fix.** A report carries the conflict's description, and a plan or an export lists it as a possible loss.

**Cost.** Such a plan needs `--accept-loss` and retires the group key. If the conflict is only that node's, its operator empties the directory first.

**Test.** `a_recorded_conflict_is_a_possible_loss_of_an_export_and_of_a_plan`.
