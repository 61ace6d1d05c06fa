# A seed or a small validator took over the links between validators

A model tester pointed a seed's name, and in a second script a small validator's, at plain TCP proxies to the honest validators. All six links moved onto the proxies, which then passed one byte in 0.5 s. The chain stopped for good.

**Cause.** A seed's dial and the peer search accept any identity. Of two connections, both ends kept the one with the later dial number, and any connection ended the dials of the listed address.

**Fix.** The hello already says whether the dialer expected an identity, and TLS protects it. A connection with one was dialed at its peer's own address, and is *direct*. It outranks any other, and only it ends the
dials of a listed address, at both ends. Both ends must keep the same connection, so the rank changes only if both programs speak version 7.

| Other option | Against it |
| --- | --- |
| Count only whole TLS records as arrivals | The proxy forwards one small record a second instead |
| Close a connection whose pong is 7.5 s late | The proxy delays by 7 s, which still stops commits. It would also close a slow link, and one whose reader has paused |
| Refuse a listed identity at another address | A node that is far behind lists old addresses, and needs the search for exactly that |

**Cost.** One more handshake for a seed that is a validator, and a dial every 2 s to a validator whose listed address is unreachable although another path works.

**What remains.** From reading: two validators without any direct path keep an indirect connection, and use no relay while it drips. Nothing judges a direct connection by its progress either.

**Tests.** `either_end_replaces_a_connection_through_a_seeds_address` and `a_search_does_not_replace_a_direct_connection`.
