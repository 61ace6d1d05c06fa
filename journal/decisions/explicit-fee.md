# A new genesis must state its fee

**Problem.** `transaction_fee` defaulted to 0, so a ceremony that never considered it produced a chain on which one account can fill blocks and add 1.1 million
accounts to every node's memory at no cost. An expected failure recorded that.

| Option | Result |
| --- | --- |
| A positive default | No amount suits every supply, and it would change the balances that existing procedures expect |
| A warning | The coordinator sees it, and the chain is still created |
| An option `--transaction-fee` | A second source beside the parameters file, with which `genesis deal --parameters` would then disagree |
| **`genesis spec` refuses parameters without it** | Chosen. 0 stays available, as a decision |

The check is in the command, and not in `Parameters`: a stored genesis omits a fee of 0 to keep the hash of release 0.3.0, and `devnet` and the scenarios build
their specification in code. It is skipped with `--application`, since only the ledger charges the fee. `export` still omits a fee of 0, so a relaunch decides again.

**Test.** `a_new_ledger_requires_an_explicit_fee`. The expected failure used `Parameters::default()`, which no ceremony can select by omission any more. Its
replacement, `with_a_fee_each_new_account_costs_at_least_that_fee`, runs the same transfers with a fee of 1.
