# A value of a state map verified as a balance

Found by reading, and reproduced with the key-value example. A writer stored the 48 bytes of an account and an amount at a row's offset, and both verifiers accepted that page as the account's balance.

**Cause.** Nothing in a proof says which kind of table its page belongs to.

| Option | Result |
| --- | --- |
| Refuse a page that decodes as a map's row | A sender chooses the id of a new account, and could so block the proofs of the seven accounts after it |
| Name the application in the trusted state | Saved states lack it, and 0.6.0 refuses a state with a further field |
| Change the map's encoding | It changes the state root, and protects no chain before that version |
| **Require a second page with such a page** | Chosen. It needs no state |

**Fix.** Every page of a map has the structure of a slot, so one page without it shows that the table is no map. If the account's page has that structure, the proof needs `first_page`.
The node sends the table's first page, which begins with an account of the genesis.

**Cost.** Up to 2 KB in the rare proof that needs it. A node of 0.6.0 cannot prove such a page to a new verifier.

**Not covered,** from reading. An application with a table of its own type can also hold chosen bytes. And on the ledger, which has no keys, a chosen account id makes a page verify as a key's value.

**Tests.** `forge_balances` in `crates/key-value/tests/store.rs` and `a_page_that_could_be_a_row_of_a_state_map_needs_another_page_of_the_same_state`. TypeScript checks the vectors of both.
