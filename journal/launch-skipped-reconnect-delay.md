# Images from before the launch resumed before an archive could connect

A model tester copied the machines after the genesis ceremony, launched the chain and restored the copies. The validators resumed after 1 s, before
the running archive had dialed again, and acknowledged position 0 a second time.

Every start at height 0 skips the 3.5 s that peers get to connect. This is still open.

An attempt skipped the delay only while the clock was within 3.5 s of the genesis's `created_at_ms`, which makes any other launch 2.5 s slower. The
tester's script and the simulator's test passed with it. Three tests with real processes failed in its only run, at a load average of about 400 on
32 cores: `promises_hold_under_overload`, `slow_leader_is_replaced` and `pending_transfers_leave_a_paused_node_and_commit_once`. The load is the likely
cause, but every such test launches a chain, so the change needs a clean run first.

`validators_from_images_before_the_launch_wait_for_a_running_observer` in the simulator's `rollback_evidence.rs` shows the bug and is expected to fail.
