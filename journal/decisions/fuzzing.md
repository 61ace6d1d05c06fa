# Fuzzing handlers in the state that they expect

## Problem

Overflow checks are on and a panic aborts, so one unchecked sum on a peer's field stops every node that receives it.
Random bytes into an engine do not get that far: a message needs the current epoch, round, session or request id.

## Decision

The three message targets run the simulator, and their input is a list of up to 16 edits. Each edit is applied to every
message that one validator sends, and the copies arrive before the original. Payload hashes, votes and timeouts are
recomputed and signed with that validator's key. So one execution delivers many nearly valid messages, and the
simulator's safety checks are the oracle. The price is 2 to 7 executions a second.

Keeping one simulation across executions would be faster, but a crash would not reproduce from its input. It was not built.

The first scenario tested less than it seemed to. The chain starts only after 1.45 s, so a node that was killed at 0.7 s
missed almost nothing, and the edited node sent no sync message at all. Listing the kinds of message showed this; the edge
count did not. The scenario now carries block pages, offers, chunks and log pages, and every node's sync messages are
edited.

## Gaps that a list of the decoders showed

No target reached the relay's packets, a payload of several shards, the hello and the control messages of a connection, the HTTP
routes, a balance proof or a governance action. Each now has a target or seeds. `peer_connections` connects from many loopback
addresses, since the network allows one source only 10 handshakes a second.

## Runs

libFuzzer without a sanitizer, with debug assertions, on three cores of a busy machine. The targets took turns and kept their corpora, and were
rebuilt as the code changed. Edges are libFuzzer's `cov`, and include dependencies. Line coverage was not measured, and
AddressSanitizer was not run. These runs found nothing.

| Target | CPU minutes | Executions | Edges |
| --- | --- | --- | --- |
| `api_json` | 6 | 27019111 | 7377 |
| `dkg_messages` | 40 | 4621 | 29850 |
| `dkg_objects` | 4 | 955465 | 2661 |
| `http_requests` | 1 | 89788 | 20094 |
| `log_pages` | 4 | 2436525 | 2828 |
| `network_frames` | 6 | 18380400 | 111 |
| `operator_files` | 4 | 2670201 | 8118 |
| `peer_connections` | 1 | 50264 | 6220 |
| `proofs` | 4 | 2157863 | 1965 |
| `relay_packets` | 6 | 35209 | 2255 |
| `replica_messages` | 75 | 58689 | 31507 |
| `shards` | 6 | 245790 | 1662 |
| `signer_requests` | 2 | 305151 | 4369 |
| `snapshots` | 6 | 3823363 | 3882 |
| `storage_files` | 4 | 73575 | 5017 |
| `sync_messages` | 30 | 5338 | 30182 |
| `transactions` | 8 | 884191 | 4964 |
| `wire_formats` | 6 | 13728847 | 2752 |

Only the listening side of the handshake is fuzzed. TLS records and HTTP framing are left to rustls and hyper. `POST` bodies reach their
parser in `api_json`, but not their routes.

## Findings

No input caused a panic, an overflow or an allocation above the limit in the product. Two inputs of earlier, short runs violated a check.

| Target | Finding | Fix and test |
| --- | --- | --- |
| `transactions` | A transaction with a forged signature verified. ZIP 215 accepts keys of small order, such as 32 zero bytes, so anyone could spend what was sent to such an account | `check_form` refuses the 14 encodings by comparison, without a decompression. `nobody_can_spend_from_the_zero_account` |
| `wire_formats` | A validator set decoded from its members in any order, so it had many encodings. Its hash covered the sorted order, so no check was bypassed | The decoder requires the order. `only_the_ordered_encoding_of_a_set_decodes` |
