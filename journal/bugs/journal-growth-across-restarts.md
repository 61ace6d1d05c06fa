# The journal grew across restarts

**Symptom.** A model tester restarted a validator after each of its snapshots. It kept every journal segment since genesis.

**Cause.** Each snapshot prunes below the previous one, whose height a new process took to be 0.

**Fix.** The process starts with the height of the snapshot that it loaded.

**Cost.** There is none.

**Tests.** `the_first_snapshot_after_a_restart_prunes_the_journal`.
