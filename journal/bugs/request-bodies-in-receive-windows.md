# Request bodies in HTTP/2 receive windows were not charged

A model tester sent 1 MiB on each of 1,500 connections, in requests that waited for `min_position`. The node grew to about 900 MiB.

A body was charged at most 16 KiB, while its connection buffers up to its window of 1 MiB. A larger body is now charged its declared
length from its arrival until a handler has read or dropped it, and the bodies of one connection at most the window. A refusal drops the
body at once. The same run peaks at 150 MiB. `bodies_that_may_fill_receive_windows_are_refused_past_the_budget` shows it.

An HTTP/2 body without a declared length counts as a whole window, so it gets 429 while the budget is exhausted.

[HTTP/1.1](http1-read-buffers.md) had a similar bug.
