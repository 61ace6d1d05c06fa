# A listed path that dropped large packets replaced a working link again and again

A model tester attacked the [preference for direct connections](proxy-replaces-direct-connection.md). The validators' listed addresses dropped packets above 1,400 bytes, and their seeds reached each other over another network.
Release 0.6.0 kept committing. The new code committed nothing in 75 s.

**Cause.** The seed's connection cleared the record of the timeout. The listed address was still dialed, now without padding, so its small handshake passed, replaced the working link and stalled.

**Fix.** A handshake also exchanges padding if either end has an indirect connection to the other. Keeping the timeout's record instead would have left the first stall of 7.5 s.

**What remains.** From reading, a listed path that carries the padding but is much slower still replaces a faster indirect one.

**Test.** `a_listed_path_that_drops_large_packets_does_not_replace_a_seeds_connection`.
