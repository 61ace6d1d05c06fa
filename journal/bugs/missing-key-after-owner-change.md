# A node without its keys was retired after a change of the owner

A model tester changed a stopped validator's owner, and started its node with the wrong key file. The node was ready, retired and removable.

The node remembered its validator only by the owner's account, and forgot it once no set named that account. `journal/validator` now also has the
identity keys, and either identifies the validator. A file of an earlier version is read as having no keys, and gains them when a set names its account
or the node's key. [The address](retired-after-owner-and-key-change.md) covers a change of both.

`a_node_misses_its_keys_although_the_owner_changed_while_it_was_stopped` shows it.
