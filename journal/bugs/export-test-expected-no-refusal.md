# A test expected every killed node to export

**Symptom.** `the_highest_export_after_a_kill_under_load_has_every_acknowledged_transfer` failed twice on a loaded host. One node's `export` exited with 3, because it had
"a certificate whose blocks no report holds". A model traced this in the code.

**Cause.** A commit vote needs only the prepare certificate, so a node that lags can journal a lock without its blocks. Its disk then shows that something is missing, and
the runbook says that `export` refuses such a disk. The test's expectation was wrong.

**Fix.** The test accepts that one refusal, and still requires that the highest of the other exports has every acknowledged transfer. The three signers of the highest lock
hold its blocks, and two of them have voted to commit the last acknowledged block.

## A second refusal

**Symptom.** CI failed in the same test at a load average of about 200. One node had "a log entry at position 539, whose block no report has certified".

**Cause.** `export` has refused such a disk since [reports have the history's last entry](resumed-below-own-history.md), and the test was not adapted. The executor writes a block's
entries before the replica journals its commit record. A node that lags can receive the commit certificate without having voted, so a kill in between leaves entries above its highest
journaled certificate. That disk shows that something is missing, so the refusal is right. A model traced this in the code.

**Fix.** The test accepts that refusal only if the highest export contains the position that it names. The argument above holds for every committed block, so it covers that entry.
Journaling the certificate before the execution would put a write on the commit path, and was rejected.
