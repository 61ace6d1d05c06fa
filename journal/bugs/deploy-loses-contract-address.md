# `deploy` lost the contract's address after one RPC failure

**Symptom.** One model suspected it from the code, and a model tester reproduced it. After a failed request for the receipt, or a lost response to the send,
`handoff-relayer deploy` exited with 1 and printed neither the transaction nor the address, although the contract was deployed.

**Cause.** The command learned both only from the provider, and retried no request.

**Fix.** It signs first, and prints the hash and the address on standard error before it sends. After a failed send it looks the transaction up for 10 s,
and it repeats failed requests for the receipt for 3 minutes.

Another model tester found that it also printed the address of a different deployment that had taken its nonce. It now accepts a replacement only if nothing but the
fees differ, which "deploy fails if another contract's creation takes its nonce" shows.

**Cost.** A refused transaction is reported 10 s later.

**Test.** The two tests "deploy prints the address although …" and "a failed deploy names its transaction, its address and the cause" in
`contracts/test/relayer-faults.e2e.ts` failed before the fix.
