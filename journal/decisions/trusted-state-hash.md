# The trusted hash names a state

## Problem

A chain can stop before its new epoch has signed a checkpoint. After the trusting period, a node of an earlier epoch accepts no signature of its own epoch, and the
statement's hash authenticates no state. Release 0.5.0 had [two further proofs](../bugs/trusted-hash-on-stopped-chain.md): reports of one state by 1/3 of the new set, and a commit
certificate of unretired keys. Neither applied if a quarter of the stake had entered the epoch and the last certificate needed a retired key, so
`a_trusted_hash_resumes_a_chain_whose_last_blocks_retired_keys_certify` was expected to fail. No message can tell that case from a forgery, so the operator's input had to say more.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Which state | The head | It differs among nodes, so operators cannot compare answers, and it moves when a restarted node commits an old block |
| | The newest unsigned checkpoint state, as the attestations had | It also differs, and a later one replaces it |
| | The epoch's initial state (chosen) | It is the same on all nodes. Only signed states are written, so every start without a signed checkpoint of the epoch replays it |
| The format | One hash of statement and state | A node of the same epoch and a light client cannot recognize it. It also fails once a restart has signed a checkpoint and the state is dropped |
| | A second option | The procedure of 0.5.0 would print a value that no longer suffices |
| | `STATEMENT_HASH:STATE_HASH` in the same field, only when needed (chosen) | The commands of that procedure are unchanged, and each half works where it applies |
| The request | A query to every peer each 3 s, as before | It needs its own timer, request and state |
| | A field of the catch-up request (chosen) | The usual sampling finds the holder, and each node that installs the state serves it too |

A running chain must not hash the state at its handoff for this. The synchronizer hashes it when the replica reports an unchanged head, as it does at a start and during a stall. `trusted-hash` waits up to 5 s for that.

## Generations

A plan that is made during a switch has its branch in the old epoch. If the chain stops again before `Recover` commits, the new epoch's initial state follows the branch and does not
name the generation, so no node signs or installs it. A node with expired trust verifies no `GenerationProof` either. The first design only exempted the trusted state from that refusal. On paper,
a validator that had not taken part then entered the epoch in generation 0, learned the generation, and stopped, since its head was after the branch. So the state hash covers the
lineage's id, and the offer carries the lineage, which the replica adopts first. The model has this as `IgnoreOfferedLineage`.

## A wrong first half

The first state hash did not cover the statement hash, which was compared after the download. A new test passed a wrong statement hash with the right state hash: the node installed nothing, but
its status had no error, since each new download cleared it. The state hash now covers the statement hash, so the offer is refused.

## What is trusted now

The attestations needed 1/3 of the stake to agree, and the state hash needs only the operator's source. That source could already name a forged statement, so nobody new is trusted.
`recover plan` is the exception: it verifies its handoffs from genesis, but can only compare states. It prints a state hash only if every report of its epoch lacks a signed checkpoint, and refuses reports that disagree.

## Cost

A bare statement hash no longer installs an unsigned state, which 1/3 of the stake could prove before. The error names the command that prints the longer value. A node keeps one more
state from each handoff to the next signed checkpoint, and a start copies the pages that its replay changes in that range.

## Tests

The model has eight changed rules, each with a counterexample. In `stopped_chain.rs`, the operator now passes what the node's status prints. The two tests of the attestations' threshold
lost their subject. `an_unsigned_state_needs_both_of_its_hashes_and_one_peer` replaces them: half of the stake cannot prove a state by the statement alone, or with either hash wrong.
`expired_trust.rs` runs a lossy plan from one disk on real processes, with a kill after the installation.
Seven earlier reproductions of expired trust pass on real processes, and the simulator's 300 new seeds from 910,000 had no failure.
