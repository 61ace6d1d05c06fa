# A test expected every killed node to export

**Symptom.** `the_highest_export_after_a_kill_under_load_has_every_acknowledged_transfer` failed twice on a loaded host. One node's `export` exited with 3, because it had
"a certificate whose blocks no report holds". A model traced this in the code.

**Cause.** A commit vote needs only the prepare certificate, so a node that lags can journal a lock without its blocks. Its disk then shows that something is missing, and
the runbook says that `export` refuses such a disk. The test's expectation was wrong.

**Fix.** The test accepts that one refusal, and still requires that the highest of the other exports has every acknowledged transfer. The three signers of the highest lock
hold its blocks, and two of them have voted to commit the last acknowledged block.
