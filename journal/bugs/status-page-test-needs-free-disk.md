# Two tests of the status page needed 10% of the host's disk

**Symptom.** A full `.ci/run` failed on a host with 22 of 271 GB free. Two tests waited for "Ready", and the page showed "Warning".

**Cause.** The node rightly warns below 10% of free space. The tests assumed that the host has more.

**Fix.** Their gateway removes that one warning from the status. Any other warning still fails them. Both pass on the same host.
