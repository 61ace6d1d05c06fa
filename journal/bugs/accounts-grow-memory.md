# One account grew every node's memory at no cost

**Symptom.** A model tester found this at `6d5550b`. With the default fee of 0, one account could grow every node's memory without limit by
paying new recipients.

**Cause.** Any credit created an account, and no account is ever removed.

**Fix.** From revision 4, and while the fee is 0, a new account beyond the first 1.1 million needs a first transfer whose minimum doubles with every
100,000 accounts. The options were compared by reasoning.

| Option | Verdict |
| --- | --- |
| A default fee, or a charge for each account | It changes the balances that programs expect, helps no existing chain, and no amount suits every supply |
| Remove empty accounts | One unit in each account defeats it, and a balance of 0 would lose its proof |
| A fixed minimum | The same funds can pass through any number of accounts |
| A fixed number of accounts | The holder of one unit could stop every new account |
| Accounts on disk | It needs no rule, but the index, the snapshots and the start would still grow |
| **A minimum that doubles** | Chosen. The number is bounded, and a sender excludes only transfers below twice its own funds |

Such a transfer gets no entry, so the log needs no new rejection, which released clients could not parse. The count starts at the upgrade, so a
large chain keeps working.

**Cost.** A chain without a fee that gains more than 1.1 million accounts refuses small first transfers until its owners vote for a fee. With a fee, only the
supply limits the accounts.

Version 5 replaces this rule with [a fee for the creator](../decisions/account-fee.md).

**The same mistake.** A validator could add one permanent queue item for each unit of stake that it unbonded. An account now has at most 16
for each effective epoch.

**Test.** `in_blocks_of_v4_the_minimum_first_transfer_doubles` in `crates/ledger/tests/ledger/transfers.rs`. Growth up to the bound
is free, so a new genesis must [state its fee](../decisions/explicit-fee.md). `decreases_of_one_account_for_one_epoch_take_at_most_16_queue_items` in `revision_4.rs` covers the queue.
