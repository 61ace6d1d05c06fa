# A late handoff never completed after a crash loop

**Found by** two model testers. While a handoff waited for a joiner, one validator restarted 12 times or more. The handoff then stayed frozen although the joiner was ready.

**Cause.** Each restart made a new candidate. A node caches eight and evicted the oldest, which is the one that it proposes. It went on collecting signatures for that
candidate, but summed them only for cached ones.

**Fix.** The first candidate is never evicted. A signer that has evicted another aggregator's candidate requests it again at the next offer. The fix has no cost.

**Result.** Both scripts pass. In one, the epoch began 0.5 s after the joiner was ready.

**Test.** `a_late_handoff_completes_after_one_aggregator_has_made_many_candidates` in `crates/dkg/tests/protocol/any_profile/readiness.rs`.
