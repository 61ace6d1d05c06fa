# What a remote signer adds to a commit

These figures are from release 0.4.0.

| All four validators have | Transfer, p50 | From a proposal to its execution, mean | One answer of the signer, mean |
| --- | --- | --- | --- |
| Local keys | 9.6 to 12.2 ms | 8.7 to 10.2 ms | |
| A signer on loopback | 11.5 to 13.5 ms | 10.6 to 12.3 ms | 2.5 to 2.7 ms |
| A signer with 2 ms added to the round trip | 19.1 to 20.5 ms | 17.5 to 19.3 ms | 5.5 to 6.0 ms |
| A signer with 10 ms added | 34.7 to 38.8 ms | 33.6 to 37.7 ms | 13.9 to 15.4 ms |

These are the ranges of three alternating runs of 200 sequential transfers. All processes shared one ext4 disk and a 32-core AMD EPYC that other
work kept at a load of about 70. A proxy adds the delay, and about 1 ms of its own. Keep the signer in the node's data center, on a disk with fast syncs.

```sh
cargo run -p handoff-devnet --example signer_latency -- target/release/handoff target
```
