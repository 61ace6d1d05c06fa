# A former upstream displaced the pages of the present one

**Symptom.** A model suspected this from the code, and another reproduced it in the simulator. An observer with a slow executor fetched blocks 43 times in 5 s while a former
upstream sent it old pages, and never without them. It did not fall behind.

**Cause.** All unrequested pages shared one limit of 4 MiB. An old page is not invalid, so its sender got no penalty.

**Fix.** The present upstream has its own limit. Former upstreams and the sources of feeds share another.

**Cost.** The queue can hold up to 8 MiB more.

**Test.** `pages_of_a_former_upstream_displace_none_of_the_present_one` in `crates/simulator/tests/scenarios/peer_state.rs`.
