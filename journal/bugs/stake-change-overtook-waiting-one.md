# A stake change overtook one that waited for a barrier

**Found by** a model that read the code. Two tests of the mempool then reproduced it. It was not seen on real nodes.

**Symptom.** A node received two changes of one sender, and sent the second first. A client that awaited the first answer was not affected.

**Cause.** A change waits for a barrier if the node's state refuses it, or does not yet allow its expiry. A later one was admitted at once if the sender had been credited since, or if it expired earlier.

**Fix.** A new stake change waits while an earlier one of its sender does. Transfers have no order, and do not wait.

**Cost.** Such a change waits for at most one barrier more than its predecessor. It gets the retryable `overloaded` if 1,024 submissions already wait.

**Tests.** The two that begin with `a_stake_change_does_not_overtake` in `crates/mempool/tests/mempool/`.
