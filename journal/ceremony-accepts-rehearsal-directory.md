# The ceremony accepts a rehearsal's data directory

**Symptom.** A model tester repeated the ceremony in a rehearsal's directories. Each node then refused its directory, and with empty ones the chain stayed at height 0.

**Cause.** `check_first_record` tests only that a journal exists, and not that it belongs to no genesis.

**State.** The bug is open, and has no test yet.
