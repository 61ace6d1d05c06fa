# Idle connections make a node refuse reads

**Symptom.** A model tester kept 700 HTTP/1.1 connections open, each after one request head of 60 kB. Reads of epochs, entries and handoffs got 429.

**Cause.** The fix that charges read buffers keeps each charge until its connection closes. The total is above `REFUSAL_BYTES`, but below the limit at which connections
are evicted. That fix stays, because the memory was outside any limit before it. A charged connection could be closed after its response.

**State.** The bug is open, and has no test yet.
