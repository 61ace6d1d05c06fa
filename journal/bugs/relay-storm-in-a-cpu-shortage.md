# A shortage of CPU time started relays

**Symptom.** With 150 nodes on 12 cores, the chain collapsed, and the relay threads were as busy as the network threads. The first guess was late heartbeats.

**Cause.** Handshakes run at a low priority, and relays at the normal one. With 24 validators and their joiners on one core, 958 dials timed out in 100 s, and nodes found a route through relays 121 times.
Each retry had the same low priority. Only 50 connections were closed as silent.

**Fix.** After a handshake with a listed peer has taken 2.5 s, the network thread performs the handshakes with that address for 30 s. A stranger cannot cause that.
The same scenario then had 252 timeouts, 8 routes and 4 silent connections. Each figure is one run on a busy machine. The run with 150 nodes was not repeated.

Reading the code showed a second way. A node that pauses reading a connection answers no ping on it, so its peer disconnected it after 7.5 s. It now sends a few bytes every second. Both runs had that change.

**Rejected.** A longer timeout also delays the relays around a path that drops large packets. A normal priority for all handshakes would let returning validators and strangers delay the commit path.

**Tests.** `validators_connect_although_their_handshake_threads_get_no_cpu_time` and `a_validator_that_pauses_reading_is_not_taken_for_silent` in `crates/network/tests/mesh.rs`.
