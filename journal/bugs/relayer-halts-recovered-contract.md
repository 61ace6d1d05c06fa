# A node on a discarded history made the relayer halt a contract of the recovered chain

Found by reading, and reproduced with mock nodes and Anvil. The test also showed that the relayer's own highest checkpoint from before the recovery sufficed, without such a node.

**Cause.** The proofs of both histories are valid and conflict, and the relayer reported every conflict.

| Option | Result |
| --- | --- |
| Ignore a node below the highest proved generation, as the light client does | The holder of a stolen key can sign a generation, so with one listed node it suppresses the honest nodes' reports permanently. And nothing is proved in the first seconds |
| Ignore a checkpoint that is older than the generation's handoff | A forger keeps its timestamps 10 minutes ahead |
| Ask for generations in each step | A liar without any key could stop the relaying of a stopped chain's last proofs |
| **Ask once a report is valid, and ignore a lower node until its checkpoint advances** | Chosen. A discarded history has stopped, and a forger's victim has not |

**Fix.** The relayer then also drops the checkpoints that it has kept from before the first trusted epoch, and repeats the step with the remaining nodes. A contract that has stored the discarded log still conflicts with those, and halts.

**Cost.** Two or three requests to each node before a report. A false claim delays an honest node's report once, by a checkpoint interval and a step.

**What no relayer can decide.** If no node of the recovered chain responds, the relayer has the same inputs as when a forger has moved the contract off a stopped chain, and it reports. Conversely, a forger that also
stops the chain and runs a listed node presents the inputs of a recovery, and the relayer sends no report.

**Test.** `contracts/test/relayer-generations.e2e.ts`.

## One failed request still halted the contract

A model tester delayed the discarded node's responses by 5 s, and in another run refused one request with 429. Both halted the contract, although the recovered validator responded throughout.

**Cause.** A node whose request for the generation failed had no state, so it was not excluded. That request shares the node's 10 s of each step with the proofs, and comes last.
From reading, one failed request to the only recovered node had the same effect, which the new tests cover too.

**Fix.** A node without a claim counts as generation 0, so another node's claim excludes it until it names a generation or its checkpoint advances. If a report remains, and an included node has served proofs but no claim,
the report waits for up to two steps. Waiting alone would not suffice for a node that is always slow, and an unbounded wait would let any listed node suppress reports.

**Cost.** A listed node can delay the report of a real fork by two poll intervals. The only recovered node must name its generation within three steps.

**Tests.** "no contract halts if the … node refuses …" and "a node that withholds its generation only delays a report", in the same file.
The mock node of "a lost checkpoint is reported although the contract's epoch always lags" could not respond to that request, which now delays its report. It responds now, and the assertion is unchanged.
