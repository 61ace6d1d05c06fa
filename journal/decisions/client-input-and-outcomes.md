# Final answers and checked input

## Problem

Release 0.3.0 could call a committed payment rejected, and accepted input that it dropped or could not use. Each fault below was
reproduced with the 0.3.0 binary.

## Which refusal is final

The Rust client returned every 4xx as `Refused`, and the command turned that into exit code 5. It gave up after three `pruned`
answers, and a batch after one.

| Option | Verdict |
| --- | --- |
| List the codes that are not final | Rejected: each new code, such as `unknown_account`, would be final by default |
| List the final codes, `expired` and `invalid_transaction` | Chosen. After any other refusal every listed node is asked once |
| Wait for unavailable nodes after any refusal | Only after a refusal about one node, such as `pruned`. After `expiry_too_far`, one dead node would cost 75 s for the same answer |

A transaction that all of `n` nodes refuse now costs `n` requests, one after another, instead of three.

`invalid_transaction` is final only on the answering node's chain. A file for another chain cannot be told from a damaged one, so
`submit` checks the signature itself and exits with 3. The SDKs do not know the chain and require that all nodes belong to it.

## Stricter input with unchanged stored data

The address rule is part of decoding a set and of verifying a transaction, so tightening it would make 0.3.0 data unreadable.
`check_dialable_address` is a second rule, for input only. Balances have two readers for the same reason: a launched chain's hash
already excludes its `#N/A` row, so the node still skips it, and only the ceremony refuses it.

Of 59 rewritten forms of a balances file, 21 gave the same hash, 38 were refused with a line number, and none was misread.
Exponents are refused because a spreadsheet has rounded them already.

The report that `keys.json` of another account is signed was only partly right. 0.3.0 refused a file that was proved for another
account. It signed a file whose `account` field named another account than its proofs.

## Ownership and removed keys

Keeping the owner on replacement is not enough: root's `keys generate` also left a data directory that the node could not open.
What root creates now belongs to the owner of its directory, except an owner key, which would give that user the stake.

Refusing a whole key file that lacks the current key would also refuse the new key in it, and the next rotation would name a key
that the node never loaded. So the node loads the file and keeps the named keys as well. Such a key moves only with a stop.

## The OpenAPI document

The generator does not drop `oneOf` as such. It drops a `oneOf` whose variant is an inline `allOf`. One pass over the derived
document flattens `allOf`, names the variants and widens the integers, so later types need no annotation.

## Tests

`HANDOFF_TEST_BINARY` runs the command tests in `crates/cli/tests/api` with another release. Against 0.3.0, those of `ceremony`,
`outcomes`, `proxy` and `stored_receipts`, the ownership test and the Python tests fail. The tests marked † need nodes of this
release, so their steps were repeated by script with 0.3.0.

| Fault | Test |
| --- | --- |
| "Rejected" after `pruned` or `expiry_too_far` | `outcomes.rs`; `crates/client/tests/failover.rs`; `failover.test.ts`: "a refusal that is not final…" |
| `unknown_account` | `a_non_final_refusal_by_every_node_leaves_the_outcome_unknown`, with mock nodes |
| Generated client, `int32` | `clients/openapi/test_generated_client.py`; `openapi.rs` |
| Files that root writes | `root_leaves_the_files_of_a_node_to_its_user`, which needs root |
| Removing the current key | `a_running_validator_refuses_to_drop_its_current_key` † |
| Dropped balances rows, `"2,500"` | `a_balances_row_is_never_dropped`; `a_balances_file_that_release_0_3_0_hashed_keeps_its_rows` |
| The ceremony | `a_dealer_sees_and_checks_what_it_agrees_to` |
| `~/data` | `an_unexpanded_path_creates_nothing` |
| Addresses, `keys.json` | `an_undialable_address_or_the_keys_of_another_account_are_not_signed`; `crates/types/src/address.rs`; `input.test.ts` |
| `config check` | `config_check_fails_when_the_node_would` † |
| Credentials, `https` | `proxy.rs`; `failover.test.ts`: "credentials in a URL…" |
| The relayer's resume rule | `cluster.e2e.ts`: "a relayer resumes…" |
| Stored receipts, field errors | `stored_receipts.rs` |
| Account checksum | `a_checksummed_recipient_is_accepted_unless_it_is_mistyped`; `crates/api/src/account.rs`; `input.test.ts` |
| npm license, exports, versions | `packages.test.ts` |
| The example that broke macOS | None: it is compiled only on Linux now, and no macOS machine was available |
