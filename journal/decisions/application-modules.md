# Staking is a module, and the chain takes only proven validators

## Problem

`Application` had 23 methods, the staking rules were methods of `Ledger`, and four tools named that type. Another application got either the ledger or no staking, and no recovery.
One that admitted keys without calling `ProvenKeys::verify` could reveal the group secret. No encoding or state root could change.

## How the module holds its state

The ledger's value interleaves the staking fields with those of the fees, and has one hash.

| Option | Verdict |
| --- | --- |
| `Staking<V>`, generic over the application's value | It keeps one hash cache, but the node could not find the module in a state without knowing `V` |
| A chunk id for each module | It changes the ledger's manifest, or leaves two layouts |
| **A plain `Staking`, and a value that the application assembles from `Arc`s** | Chosen. `ValueCache` keeps the hash while the parts are equal, which two pointer comparisons show |

The old index of unbonding owners depended on whether an account existed, and differed between a restored and a running node. That was invisible in the ledger, and would have forked another
application. It now counts each account's unreleased items.

## Key proofs

| Option | Verdict |
| --- | --- |
| The chain verifies the proof in each `join` | It does not cover keys in an application's own transactions |
| The chain stores the proven keys | It changes the state root |
| The chain compares the pending set after each block | It can only stop the chain when it finds a violation |
| **The policy returns a `ProvenSet`** | Chosen. An omitted call does not compile |

A snapshot must decode that set without proofs, and at first a transaction could too. So could a genesis in a transaction, through `ProvenSet::from_genesis`.

| Option | Verdict |
| --- | --- |
| The state stores the proofs, and decoding verifies them | It changes the state root, and the present members have no stored proof. A load takes 1 ms more for each validator |
| The chain remembers the keys that it has verified, and a freeze omits the others | A node that starts from a snapshot cannot tell the two apart, so it would freeze another set |
| Only a holder of the chain's token can decode the set | Borsh passes no context, so every type that contains the set needs a handwritten decoder or an unproven twin |
| **The set decodes only on a thread on which the chain loads a state** | Chosen. Any other decoding fails on every node alike, and `from_genesis` verifies the proofs elsewhere. A freeze does no new work |

An application could still build a second `Chain` from a transaction's bytes, and copy that chain's set. No omitted call or derived decoder does that.

## State proofs

A page of a `MerkleVector` proves that an item exists. With a hash index, nothing proves an absence, and a deletion leaves a tombstone forever. A sparse Merkle tree would need new chunks, a new catch-up
and a new verifier. `StateMap` instead links each row to the next larger key, with one row in each page, so the existing path proves both a value and an absence. Its ordered index is a persistent tree from `rpds`.

I first allowed values of 32 KiB, because the manual said that a chunk may have 24 MiB. A catch-up drops a response above 8 MiB, so such a state could never have been fetched. The limit is 8 KiB, and a
cluster test fetches a full chunk.

## The first store

Data directories of `key-value/1` have another state. Migrating it inside the example would have doubled the code that a reader copies. The old rules stay in one frozen file instead, and the program
selects the type by the genesis.
