# The ceremony accepted a rehearsal's data directory

**Symptom.** A model tester repeated the ceremony in a rehearsal's directories. Each node then refused its directory, and with empty ones the chain stayed at height 0.

**Cause.** `check_first_record` tested only that a journal exists, and not that its safety record can start a chain.

**Fix.** `genesis deal` also refuses a data directory or a signer's record that belongs to a genesis, and a safety record that does not cover the
registered keys. It cannot see a data directory that has moved to a remote signer's node, or check a validator that does not deal.
`config check` refuses another genesis's directory on the node.

**Test.** The tests named `a_dealer_refuses_*` in `crates/cli/tests/api/ceremony.rs`.
