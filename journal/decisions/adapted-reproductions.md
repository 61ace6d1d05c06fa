# Reproductions whose set-up the fixes changed

The model testers' scripts were written for `6d5550b`. These adapted copies keep their triggers and their checks.

| Scripts | Adaptation | Reason |
| --- | --- | --- |
| All that create a chain | Read the chain's name from the specification | `genesis spec` appends a hash |
| Five that use `trusted-hash` on a stopped chain | Pass `--allow-not-ready` | The command requires it there |
| Those with a mock peer | Wire version 6, and its new fields | The protocol changed |
| The light client's exit codes | List the archive in `archives` | Pruning otherwise needs two confirmations |
| The providers with diverging logs | Block the honest node's peer port | It otherwise learns of the fork, and rightly does not resume |
| The growth of memory by new accounts | Count refused transfers too, and also apply the limit to the last million alone | Only 1.1 million of them commit |

The mock peer's false `Progress` has the two fields that name the epoch's statement, with the true values of epoch 0.
