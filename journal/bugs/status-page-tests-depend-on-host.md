# Two browser tests depended on how full the host's disk was

CI refused a submission because two tests of the status page never saw "Ready". They passed on the development machine. A model tester reproduced exactly those two on a tmpfs that was 91% full.

**Cause.** Any warning replaces "Ready". The tests' gateway removed the warning about the data directory's disk, but release 0.6.0 had added 16 others about the host. One is about the vote counter's
file system, which is the same disk.

**Fix.** The gateway removes every warning about a limited resource of the host, and no other. The product is right to warn, so it is unchanged.

Two more tests depended on the host. The dashboard's test probed a port that another process could take, and now has a loopback address of its own. At a load average of 200, a test of the relayer waited in vain
for the contract to be in the chain's newest epoch of one second. It now verifies the receipt of the contract's epoch.

**Test.** The two tests, with `TMPDIR` on a file system that is 91% full.
