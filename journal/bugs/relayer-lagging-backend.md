# A lagging RPC backend starved the relayer

**Symptom.** A model suspected it from the code. If some requests of each step reached a backend that lacked the provider's newest block, nothing was relayed.

**Cause.** Every step moved to the newest block.

**Fix.** Up to four steps use one block until the contract's state has been read at it.

**Cost and limits.** After a failure, a step may read a block that is three steps old. A backend that lags by more than that still fails its requests.

**Regression.** A model tester found that a step whose `eth_blockNumber` failed did not count. After an outage, the relayer then read the block from before it, and paid for
handoffs that were already relayed. Every step counts now.

**Tests.** "a provider with a lagging backend relays handoffs" and "the first step after an RPC outage reads the newest block" in `contracts/test/relayer-faults.e2e.ts`.
