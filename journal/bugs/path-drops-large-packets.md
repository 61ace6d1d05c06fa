# A path that drops large packets is not avoided

**Symptom.** A model tester found this at `6d5550b`. A path that passes handshakes but drops large packets stops the chain repeatedly for
seconds, although a relay exists.

**Cause.** The dialer restores the connection 25 ms after each timeout, any open connection counts as a link, and the route search needs 500
ms without one.

**Fix.** After a connection closes on a silent peer, either end asks for 16 KiB of padding in the next handshake. On such a path that handshake
times out, so the link stays down until the path is repaired. Padding every handshake would cost 32 KiB for each pair at each start.
The hello gained one flag, so the tester's mock peer needed that byte too.

**Cost.** Each such link still stalls once for 7.5 s, as a link that drops every packet does, and again if both of its ends restart.

**Test.** `large_messages_take_a_relay_around_a_path_that_drops_them` in `crates/network/tests/large_packets.rs`. The tester's script passes.
