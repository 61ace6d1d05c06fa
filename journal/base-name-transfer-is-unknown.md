# A transfer for the base name has an unknown outcome

**Symptom.** A model tester passed the name without its suffix to `transfer --chain-name`, which exited with 6 instead of 3.

**Cause.** Only `submit` compares the signature with the node's `chain_name`.

**State.** The bug is open, and has no test yet.
