# The light client's verifier

## A year of handoffs

The target is 4,380 handoffs in 1 s on 8 cores. Each statement names the next key in the clear, so the hash chain can be walked
first and all signatures verified afterwards, in any order. The batch's coefficients are a hash of its contents, which keeps the
verifier free of a random source.

`crates/verifier/examples/year_benchmark.rs`, real DKGs and signatures, 424 bytes for each handoff, decoding included. Three
alternating runs on a shared 32-core machine at a load average of about 10:

| Method | Seconds |
| --- | --- |
| One at a time | 5.27, 5.15, 4.56 |
| One batch, one thread | 3.39, 3.21, 3.26 |
| One batch, 8 threads | 0.77, 0.66, 0.76 |

Batching alone gains 1.5 times, since each handoff has its own key and keeps its own Miller loops and subgroup checks. Threads gain
the rest.

## A year is longer than the trusting period

A client that starts at a year-old genesis must refuse those handoffs: whoever kept a retired key can sign another year. Checking
each statement against its predecessor's timestamp does not help, because the forger chooses the timestamps. So `verify_handoffs`
compares the *starting* state with the present, and the benchmark's chain has a long trusting period. Two other entry points say what
they assume: `restore_trust` takes a recent statement hash from the operator, and `verify_handoff_signatures`, for audits, claims only
consistency.

## When a key retires

A handoff is signed before the switch, and the old set may go on committing for a long time. Retiring the old key at the handoff
would refuse its valid checkpoints. The state therefore holds two keys, and the old one retires at the first signature by the new
one: a checkpoint, or the following handoff.
