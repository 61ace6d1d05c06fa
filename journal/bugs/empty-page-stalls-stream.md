# One provider's empty pages stalled a stream

**Symptom.** A model tester found this. A provider sent empty pages of the whole log. Rust returned 0 of 5 verified entries in 40 calls. In TypeScript a caching
proxy sufficed, and the trust expired, because the state followed only that provider.

**Cause.** An empty page proves nothing about the end of the log, and neither client compared it with the log that the same call had verified.

**Fix.** An empty page of the whole log is `stale` if any provider proves a longer log. An honest provider can lose that race, so it is asked once more.
TypeScript also repeats a call whose key another node has retired, which renews its trust in each epoch.

**Test.** The cases with "empty page" in `vectors/provider_cases.json`.

**Cost.** One more request if an entry is checkpointed between a page and its comparison.
