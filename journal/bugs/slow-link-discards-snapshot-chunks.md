# A download on a slow link discarded its chunks

**Found** by a tester. On 3 Mbit/s, a joiner had not fetched 25 MB after 165 s.

**Cause.** A chunk of 4 MB took longer than any timeout. Each timeout freed its slot, so repetitions queued behind it, and the node forgot a request after 30 s. A chunk that arrived between two offers was discarded too.

**Fix.** A request is remembered while its response can be in transit, and its peer gets no further one. It keeps its slot for twice the time of the last chunk, or for as long as the download had been idle. Late chunks count during and
after a change of the offer. The tester's script then took 85 s in all, of which the link needs 70.

**Test.** `a_link_that_takes_ten_seconds_for_a_chunk_carries_few_repetitions` in `crates/sync`.
