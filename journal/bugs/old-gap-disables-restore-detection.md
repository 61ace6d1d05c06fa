# A damaged old entry hid a recovery with a loss from the relayer

A model tester damaged the entry that a node needs for a consistency proof from the contract's `previousEpochCheckpoint`. A running relayer
then missed a later loss, because `#highest` advanced only to a checkpoint that had been compared with every reference.

It now advances once the comparison with `#highest` itself succeeds. The other comparisons are retried in every step, as before.

The test is "a lost log is reported from a node that lacks an old entry" in `contracts/test/relayer-restore.e2e.ts`.
