# The proof of a later history covers only one epoch

**Symptom.** A model tester restored one validator to epoch 0 and three to epoch 1, without `--restored`. The first verified epoch 4, lost its source and followed
the others to epoch 1. They resumed after 30 s and acknowledged position 4 again, in 3 of 3 runs.

**Cause.** `TrustChain::verify_handoffs` reports only the first two handoffs and the last, so the node has no proof for the next epoch. A fix must journal every verified
handoff up to the floor.

**State.** The bug is open, and has no test yet.
