# Passphrases and the remote signer

## Problem

Key files were plain JSON, and the node, which parses input from the whole internet, held every key. `SafetyRules` was the only code that
signed votes, but it ran in that process and trusted its caller to have verified each certificate.

## Passphrases

An encrypted key file is the plain file inside an armored `age` file with an scrypt recipient. The inner format stays at version 1, and
`age --decrypt` from Debian opened a file that `keys change-passphrase` wrote. The price is 84 more crates in the fuzz workspace's lock file.
Composing `scrypt` and an AEAD would be smaller, but it would be a format of our own with no second implementation to rescue a key.

- The library calibrates its work factor to one second, so a busy machine would write a weak file. It is fixed at 2^18.
- The reload loop retried an unusable file twice a second. With a wrong passphrase that would run scrypt forever, so a failed decryption
  is repeated only after the key file or the passphrase file changes.
- `keys add` read, changed and replaced the file without a lock. Scrypt widens that window from microseconds to seconds, so rewrites
  now lock the directory.

## What the signer must know

| Option | Result |
| --- | --- |
| Keep only a high-water mark of rounds | It stops two votes in one round. It does not stop a vote for a later block on another branch, or a timeout that hides the lock, and either forks this protocol |
| Run `SafetyRules` on what the node says | A node can invent a certificate, or a set of one validator that certifies anything |
| **Run `SafetyRules`, and verify certificates against sets from the signed handoffs** | One pairing check for a commit vote or a timeout, and none for a prepare vote on the last one |
| Execute blocks in the signer | It would stop false checkpoints too, but it is a second node, with the same attack surface |

The third is built. The signer and the node run the same `SafetyRules`, each on its own record. So either record may be lost while the
other is intact and the node is honest, and the signer needs no nonce of its own.

Shares stay in the signer. The node needs only their count, which is public. The signer decrypts only the transcript whose hash a trusted
statement names: old ciphertexts can be embedded in a new transcript, so a node that chose the transcript could sign for any epoch.

A timeout used to name its epoch only by the hash of the start block, and nothing that the signer can verify covers that hash. A node could
report epoch e's hash for e + 1, and get a timeout for e from the empty record of e + 1. Refusing a repeated hash was the first fix, but a
node that lied in both epochs passed it. The switch block's header would prove the hash, but a node that caught up from a snapshot lacks it.
The timeout's message now has the epoch too. It had not been released and is never stored, so nothing had to migrate.

## The identity key stays on the node

It signs each handshake, each relayed packet, and proposals on the replica's thread. In the signer it would add a round trip to each of
those, and a node without its signer could not even follow the chain. The node gets it over the connection and never stores it.

The same key signs dealings, so the node deals. Dealing in the signer would gain nothing while the node can sign a dealing itself, and would
need care: the session id does not show the recipients, and a dealing for false recipients under the real id reveals its secret. A separate
key for dealings would fix this, but it changes the registered keys and the proof.

## Not waiting

The first plan was to ask the signer when a vote is released, after the node's sync. That puts two syncs and a round trip in series, so it
was not built. A vote is requested when it is reserved, and the signature waits in the `Reservation`. Two consequences followed.

- The records differ. The node may have reserved a vote that the signer never saw, so "my last vote" is no anchor for it. A request
  therefore carries the whole uncommitted path and both certificates, and each side picks its own anchor with `find_anchor`.
- The signer can be ahead. If the node crashes between the request for a commit vote and its own sync, the signer has a lock that the node
  has forgotten, and refuses all of its timeouts. If every node crashed, nobody else has that certificate, and the chain stops. The signer
  answers such a timeout with its lock, and the node adopts it.

DKG requests block the keys actor, which is a background thread. They fail at once without a connection, and the DKG's resends repeat them.

## Measurements

`crates/devnet/examples/signer_latency.rs`, with a release binary: four validators, 200 sequential transfers, three alternating runs. The
machine had a load of 65 to 71 on 32 cores. Each cell has the three runs in order, in milliseconds.

| Setup | Transfer p50 | Transfer p90 | Block latency, mean | Signer's answer, mean |
| --- | --- | --- | --- | --- |
| Local keys | 11.2, 9.6, 12.2 | 17.3, 14.6, 16.7 | 10.2, 8.7, 10.2 | |
| Four signers on loopback | 13.5, 11.5, 13.1 | 19.2, 16.7, 17.5 | 12.3, 10.6, 11.4 | 2.7, 2.6, 2.5 |
| With 2 ms added | 20.5, 19.3, 19.1 | 26.1, 24.4, 24.2 | 19.3, 17.9, 17.5 | 5.7, 6.0, 5.5 |
| With 10 ms added | 34.7, 34.9, 38.8 | 40.1, 40.7, 45.5 | 33.6, 33.8, 37.7 | 13.9, 14.0, 15.4 |

Two answers of 2.6 ms add only 1.2 to 2.1 ms to a block, since they overlap the node's own syncs. A signer was not measured in a large set or
under high load. Its work for a vote does not depend on the payload.

The relayer's test followed 50 handoffs of a devnet with one signer in 81 s. The target `signer_requests` ran 843,038 inputs in 8 minutes,
without a finding.

## What is open

- A node that starts waits for its signer without an API, because it has no identity key until then.
- The signer has no metrics of its own. The node reports for it.
