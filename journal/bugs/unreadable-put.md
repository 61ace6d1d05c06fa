# The key-value example acknowledged a put that it reported as absent

## How it showed

A model tester found it at `6d5550b`. A put of `user.name` succeeded, and a get returned `null`.

## Cause

Only the client and the query validated the key. Execution stored any recipient.

## Fix

From revision 4 of the rules on, execution rejects an invalid key with `no_effect`. Earlier blocks replay unchanged, so the application
keeps its name, and a query now returns the invalid keys that they stored.

## Test

`crates/key-value/tests/keys.rs`.
