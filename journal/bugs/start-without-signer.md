# A node that waited for its signer had no API, no signal handler and no record of `--restored`

A model tester found this. Such a node did not answer `/health/live` and ignored SIGTERM as PID 1. If it was stopped and started without
`--restored`, it voted without a nonce.

**Cause.** All three steps came after the wait, which has no limit.

**Fix.** The signal handlers come first, and a signal also ends the wait and the loading of the state. `--restored` is written before the
keys are read, which opens the storage twice in that start. While the signer is down, a small server answers `/health/live`, and everything
else with `stale`. The port closes again while the state loads, as in any start.

**Test.** `a_node_that_waits_for_its_signer_is_live_stops_and_remembers_a_restore` shows it.
