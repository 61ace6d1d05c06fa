# Idle sockets kept distant observers out

**Found by** a model tester. One address opened 6,000 idle sockets a second, and an observer 200 ms away did not connect in 30 s.

**Cause.** At the limit of pending handshakes, each new socket aborted the oldest one of any source.

**Fix.** The source with the most pending handshakes loses its oldest. This is the rule that already shares the observer slots.

**Cost.** At the limit, each accepted socket takes a pass over at most 1,024 entries. Peers behind a proxy that hides their addresses are still one source.

**Result.** In the tester's script, the observer connected after 0.5 s.

**Test.** `idle_sockets_do_not_abort_the_handshake_of_another_address` in `crates/network/tests/mesh.rs`.
