# An RPC failure discarded the relayer's resumed fork search

A model tester found that the relayer never reported a slow node's fork if the RPC provider refused one `eth_call` in every second step.
`runStep` called `startStep` before reading the contract, so a step that failed there discarded the node's cached responses.

`startStep` now follows that read. A cached response can therefore outlast an RPC outage. By the code, a failure later in a step, such as
one of `eth_getLogs`, still restarts the search.

The test is "a fork is reported from a node that needs several steps, between RPC failures" in `contracts/test/relayer-faults.e2e.ts`.
