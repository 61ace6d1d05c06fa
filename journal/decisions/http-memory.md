# One byte budget for the HTTP API

Only large JSON responses were counted. I opened 40 HTTP/2 connections to one node of a four-node devnet, with 4,000
`/metrics` streams each and a flow-control window of zero. Each figure is one run; the last two are debug builds.

| Version | Peak resident memory |
| --- | --- |
| 0.3.0 | 2,436 MiB |
| Every request and response counts, and the largest holder is closed at 96 MiB | 563 MiB |
| Also, no connection is read while 1,024 streams wait for their first poll | 188 MiB |

Refusing is not enough, because an unread 429 holds a stream too. Resetting streams would bound the memory, but would
leave the budget with the clients that do not read, and deny every other client a response. So the node closes the
connection that holds the most.

I had expected that to be the whole fix. But the runtime polled all 40 connections before any of their 160,000 tasks,
and a task that has not run has no response to charge. Connections now yield to those tasks.
