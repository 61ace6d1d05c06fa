# One client's retries made a node refuse every batch

A model tester of the [overload fix](overload-collapse.md) found this. Each refusal of a large batch paused all batches for a second, so one retrying
client hid the other clients' batches, including committed ones.

The first fix remembered the refused batches, and gave all others a shared allowance of 256 KiB/s. Several clients could exhaust it, so
[admission in parts](fixed-batches-exhaust-allowance.md) has replaced it. An exemption by sender would have hidden a wallet's committed batch behind its own retries.

`retries_of_a_refused_batch_do_not_hide_a_committed_batch` shows it.
