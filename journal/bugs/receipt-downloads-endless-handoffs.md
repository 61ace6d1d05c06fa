# `handoff receipt` downloaded handoffs without end

**Symptom.** A model tester found this. A proxy named epoch 2^50 and repeated one page. The command grew by about 18 MiB/s, and never asked its second node.

**Cause.** The loop took its bound from an undecoded field, and checked neither a page's length nor its epochs.

**Fix.** It decodes the receipt and each page, requires consecutive epochs, and refuses a file of more than 100,000 handoffs before it requests any. The command
has no genesis, so signatures cannot end a false chain.

**Test.** `receipt_commands_leave_a_node_with_false_handoffs_or_another_entry` in `crates/cli/tests/api/state_files.rs`.

**Cost.** A chain with more than 100,000 epochs needs `--from-epoch`.
