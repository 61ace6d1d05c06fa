# A provider could delay the Rust light client with short pages

**Symptom.** A model suspected it from the code. A provider that sends one handoff in each page, just within the request timeout, delays an update
by 15 s for each missing epoch, although another provider has answered.

**Cause.** The client waits for every provider, and only each request had a timeout.

**Fix.** An update and `restore_trust` request no further page once the earlier ones have taken one timeout for every 1,000 handoffs.

**Cost and limits.** A provider that limits its pages must serve 1,000 handoffs in 15 s. A node sends full pages.

**Test.** `a_provider_cannot_extend_its_timeout_with_short_pages` in `crates/client/tests/light_client/` failed before the fix.
