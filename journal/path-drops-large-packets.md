# A path that drops large packets is not avoided

**Symptom.** A model tester found this at `6d5550b`. A path that passes handshakes but drops large packets stops the chain repeatedly for
seconds, although a relay exists.

**Cause.** The dialer restores the connection 25 ms after each timeout, any open connection counts as a link, and the route search needs 500
ms without one.

**State.** The bug is open.

**Test.** `large_messages_take_a_relay_around_a_path_that_drops_them` in `crates/network/tests/large_packets.rs` asserts the right behavior,
and is marked `should_panic`.
