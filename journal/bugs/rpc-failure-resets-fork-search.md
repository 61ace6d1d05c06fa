# An RPC failure discarded the relayer's resumed fork search

A model tester found that the relayer never reported a slow node's fork if the RPC provider refused one `eth_call` in every second step.
`runStep` called `startStep` before reading the contract, so a step that failed there discarded the node's cached responses.

`startStep` now follows that read. A cached response can therefore outlast an RPC outage.

A failure later in a step, such as one of `eth_getLogs`, also restarted the search. A resumed node now keeps its responses until its search
has ended without a failure, for at most 32 steps as before.

The tests are "a fork is reported from a node that needs several steps, between failures of …" in `contracts/test/relayer-faults.e2e.ts`.
