# A node retires after its owner and its keys have both changed

**Symptom.** The model that worked on [a related bug](missing-key-after-owner-change.md) found this remaining case. If a validator's owner
and keys both change while its node is stopped, a start without the new keys reports the node as retired although the set names its address.

**Cause.** The node identifies its validator by the owner or by an identity key, and neither matches.

**Fix.** `journal/validator` also has the validator's address in the pending set. If no pending member has the recorded owner or keys, the member at
that address is the validator. Any member can copy an address, so the node records none once it sees its validator leave or share the address.

**Cost.** A [joiner at the same address](displaced-node-never-retires.md) was taken for the validator until a later fix.
A change of the owner, the keys and the address together is a move, and the node retires.

**Test.** `a_node_misses_its_keys_although_the_owner_and_the_keys_changed_while_it_was_stopped`.
`a_leaver_retires_although_an_absent_joiner_has_copied_its_address` guards against the opposite mistake.
