# The creator of an account pays for it

**Problem.** Without a fee, the minimum first transfer of 0.5.0 [doubled with every 100,000 accounts](../bugs/accounts-grow-memory.md). One sender could raise it for everyone at no cost, by passing the
same funds through new accounts, and no chain could pass 13.8 million. With a fee that was small against the supply, nothing limited memory.

The options were compared by reasoning.

| Option | Verdict |
| --- | --- |
| A minimum balance that stays locked | No format changes. But the recipient bears it, and nobody can spend a whole balance |
| A lock for a limited time, or a rate of creation for each unit held | Capital is not lost, so a large holder fills memory for free, and a service with a small balance can add few users |
| Remove accounts below a minimum | A balance of 0 loses its proof, and the table and its index assume that rows stay |
| Credits that a sender buys with an ordinary transfer | No format changes, but every first transfer of an existing program fails, also on chains where it works today |
| A fee for the creator, with an unchanged leaf | A node could not tell which entry paid it without a position for each account, about 350 MB at 200 million. A spare bit of the signature could record it, but the log would then hold altered transactions |
| **A fee for the creator, in a new outcome** | Chosen. The entry's `fee` includes it, so an exchange reconciles as before, and a receipt proves it |

**The price.** A price of the supply divided by *N* allows *N* accounts. With *N* = 2^31, 200 million would destroy 9% of the supply. With 10^10 they take 2%, and 1% of the supply buys 100 million. The
fee replaces a lower transaction fee instead of adding to it, so a chain with a sufficient fee keeps the leaves and the genesis format of 0.5.0.

**Existing chains.** They have no such parameter, and their programs expect what 0.5.0 promised. So their first 1.1 million new accounts stay free. One sender can use those up, but cannot
change the price that follows. `genesis spec` writes the parameter, so a new chain has no such switch. The block after the last free account sums all balances once.

**Cost.** A verifier of 0.5.0 cannot decode the leaf of a transfer that paid the fee, and its contract refuses that transfer. Once the parameter is set, it cannot read the parameters or a manifest either. The first version
missed that the TypeScript SDK skips the parameters of a manifest by their size. A model's reading found it, and `vectors/balances.json` now covers each size.

**Tests.** `crates/ledger/tests/ledger/account_fee.rs`, and `previews_payments_and_entries_show_the_account_fee` on processes.
