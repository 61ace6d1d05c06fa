# A node does not reach its signer if the first address of its name drops packets

A model tester gave a signer's name an IPv6 and an IPv4 address, dropped packets to the first, and restarted the signer. The node
reported `no handshake within 3s` until the test ended after 30 s. If the first address refuses connections, the node reconnects.

One timeout covered all addresses in `connect_after_lookup`, so the second was never dialed. The peer dialer has a timeout for each.

Each address now has its own timeout, so a silent one delays each reconnection by 3 s. `the_second_address_is_dialed_if_the_first_is_silent` shows it.
