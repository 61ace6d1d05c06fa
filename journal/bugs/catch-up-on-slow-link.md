# A node on a slow link never caught up

**Symptom.** A model tester saw a reconnected node on a link of 100 kB/s verify no snapshot offer within 40 s. Another model gave the sync harness such a link:
a node that lacked 4 MB of blocks had not caught up after 30 minutes.

**Cause.** A page of up to 4 MiB was requested again at least every 2 s, so copies from every peer shared the link. Each arrived more than 30 s after its
timeout, when its request was forgotten, and was discarded. An offer waits behind the same copies.

**Fix.** A request names a page size, which a timeout divides by 4, down to 64 KiB, and which a timely page doubles. A peer whose page may be in transit is only
asked for an empty answer, which arrives after that page or shows that it was lost. Such a request is remembered for 10 minutes.

**Cost.** After a timeout, the next pages are smaller, and a peer whose response was lost costs one more round trip. The request has 4 more bytes.

**Limit.** A page has at least one commit, so each peer may still send one copy of a large block. On that link, 3.3 MB of small blocks take 87 s, and four blocks
of 1 MB take 141 s.

**Tests.** `a_slow_link_carries_small_blocks_in_three_times_their_transmission_time` and `a_slow_link_carries_at_most_one_copy_of_a_large_block_from_each_peer`.
