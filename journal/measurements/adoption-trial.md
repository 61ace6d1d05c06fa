# Adoption trial

The tests that run the documentation's commands were written with knowledge of the source, so they cannot show a missing step. A model
therefore acted as a new user with only the README and `docs/`, and opened the source only after a page had failed.

All clusters were local, with 3-second epochs and data on `tmpfs`, on 32 cores at a load average above 100. `handoff` was a release build, and
`handoff-key-value` a `dev` build. Each time is from one run.

## The key-value application

| Step | Result |
| --- | --- |
| Build | 141 s with six jobs |
| `demo --key-count 1000` | Passed in 10.5 s: catch-up 140 ms, restart of all nodes 2.1 s |
| Five validators from the ceremony of `operations.md` | Ran through 44 handoffs. One validator left while another was down |
| Start a node that was killed two handoffs earlier | Ready in 0.3 s, with the key that it had missed |
| SIGKILL and start all four nodes | Ready in 1.6 s, with the first key intact |

**Failed:** the page did not say how to put a key. The guess, the key's SHA-256 as the recipient, committed with `success` and could not be
read back. The encoding came from `put.rs`. The page also sent the reader to a script whose `config check` refuses this genesis, and did not
list `account` and `--dry-run` among the tools that need the ledger. It now has all three.

## The exchange

Four validators, and a sender with an encrypted key file.

| Step | Result |
| --- | --- |
| `entries --wait-seconds 30` | Returned the deposit 5 ms after `transfer` had returned |
| `receipt`, `verify` | Exit code 0 for the deposit of 1,200, and 5 for an overdraft |
| `verify-balance` | 1,200, and 1,160 after a withdrawal of 40 that was submitted twice |
| TypeScript, from the packed tarball in another project | Credited a deposit of 77 and verified the balance of 1,237 in 1.5 s after its commit, from a state 24 epochs old |

**Failed:**

- The page named the TypeScript methods without their arguments. Two of the guesses were wrong, and the signatures came from the `.d.ts`
  files. The page now has the program of this trial.
- Repeating the deposit loop, as after a crash, stopped with exit code 3, because the receipt's file existed. The loop now removes it.
- Customers get the checksummed account, but results have the hex form. The page now says which to compare.
- Without a terminal, the error said "name a passphrase file" and named no option. It now names `--passphrase-file`.

## The remote signer and the bridge

The same four validators. One had an encrypted key in a signer from genesis on. From epoch 51 another validator was stopped, so every
quorum needed the signer.

| Step | Result |
| --- | --- |
| Deploy on Anvil at epoch 20, and start the relayer | It sent the backlog in one transaction, within 3 s |
| Relay until epoch 136, for six minutes | No `provider_failed`. At epoch 123 the contract verified the deposit of epoch 6 |
| SIGKILL and start the relayer at epoch 38 | It resumed |
| SIGKILL the signer for 7 s | Its node reported the cause, and was ready 1.5 s after the signer's start, which verified three missed handoffs |
| Rotate the signer's keys at epoch 120 | No restart was needed. Up to then the signer had refused no request, and had signed over 10,000 votes |

**Failed:**

- `handoff config check` on the signer's machine asked for `balances.csv`. With that file supplied, `handoff node` **started from the signer's
  configuration** with the validator's keys, outside the signer's record. Both commands now refuse a `[signer]` table.
- SIGTERM to `npm run relayer` ended npm and its shell, and left the relayer running. A restart would have run two relayers on one account. The
  script now uses `exec`.
- The relayer accepted a key file with mode 0644, unlike every other key file. It now refuses one.
- The pages did not say that `connection.key` is created unencrypted even with a passphrase file, that a node's `config check` needs its signer
  running, or that a receipt reverts with `UnknownKey` until the relayer has sent its epoch.

## Not changed

- An application's rejections use the ledger's text. A put by a validator's owner that is not a writer prints "the proposal may have passed".
- The key-value store acknowledges a put whose recipient is not a padded key, and no query can read that row.
- `verify --json` prints two lines for a rejected transfer: the entry and then the error.
- `npm ci` on Node.js 20.20 warns that some dependencies require Node.js 22. Every command of the trial worked.
- Passphrase prompts on a terminal, `cargo install` and the Rust client were not tried.
