# One client's retries made a node refuse every batch

A model tester of the [overload fix](overload-collapse.md) found this. Each refusal of a large batch paused all batches for a second, so one retrying
client hid the other clients' batches, including committed ones.

The node now remembers the batches that caused a pause, for 10 ms for each transaction. During a pause, it recognizes a retry by the id of its first
transaction, and refuses it unverified. Other batches get the usual admission, within a shared allowance of 256 KiB/s and bursts of 1 MiB. That
bound keeps the purpose of the pause, and favors small batches. An exemption by sender would have hidden a wallet's committed batch behind its own retries.

A paused node now reads the bodies that fit the allowance, and verifies up to 256 KiB/s. A client whose batches keep changing, or begin with an invalid
transaction, uses up the allowance for other batches of that size or more.

`retries_of_a_refused_batch_do_not_hide_a_committed_batch` shows it.
