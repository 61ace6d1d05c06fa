# Sealed exports

**Problem.** An export printed `is_lossless: true` although [the chain had run after the reports](../bugs/export-after-run-without-exporter.md). Its inputs are the same bytes in both cases,
so only a report that disables its node proves anything. That entry has the rejected alternatives: a challenge, a lease, and the one-hour limit that this replaces.

**Decision.** `recover report --seal GENESIS_HASH` writes the seal to three places, and then signs the report.

| Place | It survives | Effect |
| --- | --- | --- |
| `journal/seal`, and a safety record that covers no key | A lost counter | `Storage::open` fails |
| The vote counter | A restored or emptied data directory | Every start, report and `apply` fails |
| The remote signer's record | The loss of the node's machine | It refuses every signature |

- The seal is a file beside the safety record, and not a field of it. A field would change every journal's format, and a record that only covers no key votes again after a nonce.
- The consensus key signs. A node with a remote signer holds the identity key, so that signature would not show that the signer was sealed.
- The node refuses to start, instead of running without votes. One check then covers votes, DKG messages and checkpoints, and an observer on an earlier copy can serve the old log.
- The genesis hash is the confirmation. It also keeps a script for a rehearsal chain from sealing another.
- An export from unsealed reports needs `--accept-loss`. Succeeding with `is_lossless: false` was considered, but the released manual promised that exit code 0 with reports means lossless.

**What remains.** An operator who restores the whole machine from before the seal, or deletes both files and replaces the signer's record, has a working key again. That is a false report.
