# A replaced state hid that the deposit cursor was replaced

**Symptom.** A model tester found this. After `handoff light-client` had recorded a recovery, `verify-entries` exited with 9 but without `resume_from`. The
exchange guide reads that as "nothing to reverse", although a booked deposit was lost.

**Cause.** The recorded recovery failed the command before any node saw the cursor, and only a node produced `resume_from`.

**Fix.** The clients and the command compare the cursor with the recovery that has replaced the state, and with the earlier ones in its history.

**Test.** `light_clients_order_a_recovered_and_a_discarded_history`, and the cases "a recovery has replaced" in `vectors/provider_cases.json`.

**Cost.** If the state's history lacks a generation since the cursor's, the position is 0, so the caller reads more again than was lost.
