# Each compressed block that the journal read allocated 2 MiB

**Symptom.** The fuzz target `storage_files` failed on its empty input: a read of the undamaged journal held 2,101,911 bytes, above the target's limit of 1,310,720. CI only compiles the
targets, so this one had failed unnoticed since its journal got compressed blocks.

**Cause.** `decode_record` passed `MAX_PAYLOAD_BYTES` to `zstd::bulk::decompress`, which allocates that capacity whatever the frame states. The path from a peer had been fixed before, in another crate.
No result was wrong, and the buffer was freed after each record.

**Fix.** The journal first tries the size that the frame states. It falls back to the limit, because stored frames must stay readable, and a payload may have several frames or none with a size.
Sharing the function with `handoff-dissemination` would put zstd into `handoff-types`, and so into the SDK.

**Tests.** `a_small_payload_allocates_only_its_own_size` and `any_frames_within_the_limit_are_decompressed` in `crates/storage/src/journal/record.rs`.
