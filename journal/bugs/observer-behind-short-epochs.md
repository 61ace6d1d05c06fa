# A restarted observer never caught up with very short epochs

**Symptom.** A model tester saw an observer install snapshots for 70 s with `epoch_duration_ms = 1`. Another model could not repeat that on loopback, but did in the simulator with a round trip
of 200 ms: the observer was still five epochs behind after 30 s.

**Cause.** The observer discarded its upstream's pages of later epochs. If an epoch ended during each download, no snapshot reached the epoch of the pages that followed it.

**Fix.** The replica holds the newest pages of later epochs, and verifies them after it has installed a snapshot.

**Cost.** Up to 1,024 pages or 4 MiB of memory.

**Test.** `a_distant_observer_catches_up_with_epochs_that_are_shorter_than_its_round_trip` in `crates/simulator/tests/scenarios/peer_state.rs`.
