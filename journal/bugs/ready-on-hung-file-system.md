# A validator on a hung file system stayed ready

A model tester found this. With its FUSE server paused, a validator answered `/health/ready` with 200, and no peer listed it.

**Cause.** The thread that detects stalls blocked in `statvfs`, so its last result was served indefinitely. It also wrote the validator's
record.

**Fix.** A second thread makes both calls, and the first reports a stall if that thread completes no check for 10 s.

**Test.** Only the tester's script shows it, because the project's tests cannot mount a file system.
