# One observer could use the sync budget of all observers

**Symptom.** A model suspected this from the code, and another reproduced it on the sync harness. While one peer without stake kept requesting, a second
one got `Busy` for 100 of 100 requests. Archives and joining nodes are such peers.

**Cause.** They share one budget, because identities are free, and the most frequent request took each refill.

**Fix.** Each IP address also has a part of that budget. An address within its part may exceed the shared burst, which the others then repay. The total rate is unchanged.

**Limit.** Peers behind one address still compete.

**Test.** `observers_at_one_address_cannot_exhaust_the_rate_limit_for_another` in `crates/sync/tests/sync/serving.rs`.
