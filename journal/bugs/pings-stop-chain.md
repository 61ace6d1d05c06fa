# An unstaked peer stopped the chain with pings

**Found by** a model tester. With 4 MB/s of pings on 100 observer connections to each of two of four validators, nothing committed for 27 to 40 s.

**Cause.** Each ping cost a TLS record and a system call, and one read held up to 32,768 of them. Every connection had an equal turn on the network thread, so a
validator waited for 100 such reads. Any other small message had the second effect.

**Fix.** A read answers one ping, since an honest peer has only one outstanding. All observers share one read of 16 KiB between two polls of the other connections, and their sources take turns.
A validator whose read had more than 128 messages queues with them for its next one.

A rate limit on control messages was rejected on paper, since empty messages of the other streams would have evaded it.

**Cost.** An observer's bytes take one poll of the network thread for each 16 KiB instead of each 128 KiB. That was not measured.

**Result.** The tester's script had 401 blocks in 40 s, and at most 0.2 s without a commit. It ran as a copy whose only change is the new wire version.

**Test.** `a_validator_does_not_wait_for_every_observer_that_floods_the_network_thread` in `crates/network/tests/mesh.rs`.
