# A signer dropped a key that the pending set named

A model tester found this. When the previous key file was put back between `rotate-keys` and the handoff, the validator stopped voting in
the next epoch.

**Cause.** The signer kept a removed key only if the set of a started epoch named it.

**Fix.** It also keeps removed keys that are newer than every key that such a set names, up to the size of a key file. Older keys still
leave its memory after `keys prune`. A pending rotation back to an older key is therefore not covered.

**Test.** `a_key_that_is_removed_before_its_first_epoch_signs_in_that_epoch` shows it.
