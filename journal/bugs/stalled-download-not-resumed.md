# A stalled snapshot download needed another claim of its source

**Found by** a model, when a change elsewhere shifted the timing of `no_validator_resumes_at_a_snapshot_above_every_lock`. Validators that had verified the only offer of a snapshot stayed idle after its download stalled.

**Cause.** The source had timed out, so every sample preferred a peer without the snapshot. Only a new claim on the consensus channel led back to the source, and the test drops those.

**Fix.** While a node keeps the chunks of a stalled download and has no other claim, the peer that made the offer counts as the claimant. Merely repeating the request did not help, since no sample chose that peer.

**Test.** `a_stalled_download_resumes_without_another_claim_of_its_only_source` in `crates/simulator/tests/scenarios/rollback_evidence.rs`, and the test above.
