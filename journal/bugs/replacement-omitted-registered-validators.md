# The replacement of a frozen set omitted validators that had registered again

**Found by** a model tester. After `drop --all-members`, a running validator was missing from the next epoch, and its stake unbonded. In one case it had left and
joined again with the same keys and address. In the other, it had changed its keys, and a joiner had then displaced it.

**Cause.** The ledger inferred a new join from different keys or a different address, and skipped departing members.

**Fix.** It records the joins since the freeze, and considers the whole pending set. The simulator's model and the checker follow the same rule.

The first version also counted a departing member's stake toward the 2/3. Another model tester then replaced a set by departing members only. The next freeze emptied the
pending set, and every node aborted. That stake no longer counts, as `departing_members_alone_cannot_replace_a_frozen_set` shows.

**Cost.** The state of revision 4 has one more set of accounts.

**Tests.** Besides that one, the two that begin with `replacement_of_a_frozen_set_includes` in `crates/ledger/tests/ledger/displacement.rs`.
