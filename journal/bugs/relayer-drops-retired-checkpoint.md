# The relayer ignored the real chain behind a forger's handoff

**Symptom.** A model tester found this. A forger moved the contract one epoch ahead of the chain. A relayer with an honest node logged nothing for 25 s, and the
contract kept verifying the forged deposit.

**Cause.** The relayer checks a signature by simulating a report. It passed the statement of a retired key only for a deferred checkpoint, so the contract
responded with `RetiredKey`, and the checkpoint was dropped.

**Fix.** It always passes the statement.

**Test.** `contracts/test/relayer-providers.test.ts` runs the forks of `vectors/provider_cases.json`.

**Cost.** One more request in each step for a node whose epoch is below the contract's.

**Limits.** From reading, and not reproduced: a listed node that stays on a discarded history now also makes the relayer halt a contract on the recovered chain
after that node's key is retired. The relayer already reported two nodes whose checkpoints conflict by their fields, and the contract accepts such a report from
anyone for one trusting period. Neither ordered histories by generation. [The relayer now does](relayer-halts-recovered-contract.md).
