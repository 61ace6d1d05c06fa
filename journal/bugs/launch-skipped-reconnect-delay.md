# Images from before the launch resumed before an archive could connect

A model tester copied the machines after the genesis ceremony, launched the chain and restored the copies. The validators resumed after 1 s, before
the running archive had dialed again, and acknowledged position 0 a second time.

**Cause.** Every start at height 0 skipped the 3.5 s that peers get to connect.

**Fix.** A node skips the delay only if it starts within 1 s of the genesis's `created_at_ms`. Each run waits 1 s before the chain's first signature, so no
earlier run can have signed by then. Any other launch takes 2.5 s longer.

An earlier attempt with a window of 3.5 s was withdrawn, because three tests with real processes failed in its only run, at a load average of about 400.

**Test.** `validators_from_images_before_the_launch_wait_for_a_running_observer` in the simulator's `rollback_evidence.rs` forks without the fix.
