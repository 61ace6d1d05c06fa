# `light-client` held its lock during requests, and could discard `--trusted-hash`

A model suspected both from the code, and tests confirmed them. A process that was paused or waited for a provider blocked all others with the
same state. If another process had saved a state meanwhile, the command reloaded it without applying `--trusted-hash` again.

It now locks only to save, and repeats the update if the state has changed, with the trusted hash until one update is saved. After three such
repetitions it holds the lock for the whole update, so that a slow process finishes. A process that is paused while it holds the lock still
blocks the others, because it could otherwise overwrite their newer state.

The tests are `a_light_client_holds_no_lock_while_it_waits_for_a_provider` and `a_concurrent_update_does_not_discard_the_trusted_hash` in
`crates/cli/tests/api/static_provider/tests.rs`.
