# A stopped chain's journal grew without limit

**Found by** a model tester. With two of four validators stopped, a running one's journal grew by about 115 MB a day.

**Cause.** Each repetition of a timeout wrote and synced the unchanged safety record. Only a snapshot prunes the journal, and a stopped chain makes none.

**Fix.** A timeout whose term and lock the record already covers writes nothing. It still waits for the latest requested sync, so the rule that the record is durable before a signature is unchanged.
The fix has no cost.

**Test.** `a_repeated_timeout_needs_no_further_sync` in `crates/consensus/tests/rules/voting.rs`.
