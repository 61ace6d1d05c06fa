# `keys add` raced with its running node

**Found by** a model that was fixing another bug. `keys add` failed once with ENOENT for its marker in `generated_keys/`.

**Cause.** By the code, a node that reloads its keys removed every unknown file there, including the command's temporary file. The race itself was not reproduced.

**Fix.** The node leaves temporary files alone. It can still remove a marker whose key is not yet in the key file. That key then waits for a nonce, as a copied key does.

**Test.** `a_generated_key_is_marked_until_it_leaves_the_key_file` in `crates/node/tests/files.rs`.
