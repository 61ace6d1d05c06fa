# A repeated key rotation reported success and changed nothing

A model tester pasted the manual's rotation twice. `keys prove` refused to overwrite its output, and `rotate-keys` submitted the old file. Every later step succeeded, and the keys stayed.

**Cause.** Nothing compared the keys with the validator's present ones.

**Fix.** `rotate-keys` refuses keys that are in the current, the frozen and the pending set. A rotation back while other keys are pending still works, and so does a repetition before the first takes effect. The manual's block deletes its file.

A rejection in the ledger would also cover a transaction that is signed offline. But it costs the fee, and the ledger's answer is not wrong: those keys are the validator's from that epoch on.

**Test.** `a_rotation_to_the_present_keys_is_refused_unless_it_undoes_another`.
