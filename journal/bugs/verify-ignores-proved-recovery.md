# `verify` accepted two entries at one position although the file proved a recovery

**Symptom.** A model tester found this. With a state on the lost history, `handoff verify` exited with 0 for the recovered and then for the lost receipt of one
position.

**Cause.** It looked at generations only after a failed verification, and a longer and higher log needs a consistency proof to conflict. It also added a
repeated epoch of the file to the history, although the verifier had skipped that handoff.

**Fix.** It exits with 9 if the verified handoffs prove a generation from below the state's log size. The state might be an early one of the recovered history,
which only a consistency proof shows. So the finding goes into `STATE.unanchored`, which the next successful update removes. Only the first handoff of each
epoch enters the history.

**Test.** `verify_refuses_a_state_whose_log_a_recovery_in_the_receipt_file_has_replaced` in `crates/cli/tests/api/state_files.rs`.

**Cost.** A state that was saved between a recovery and its `first_trusted_epoch` needs one update before `verify` accepts a later receipt.

**Follow-up.** A model tester showed that an update from a node of the discarded history also removed the file. An update now removes a recorded recovery only if
its history has reached that generation. The same test covers it.
