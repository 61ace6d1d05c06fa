# The SDKs returned a node's commit id unchecked

Found by reading, and reproduced with mock nodes. A node responded to a submission with the id and the position of another entry. That entry's receipt is valid and has the commit's id, so a caller that compared the two took an uncommitted transfer for paid.

**Cause.** An id covers the chain id, and a `Client` knows only the genesis hash.

| Source of the chain id | Result |
| --- | --- |
| A new option | Every caller would have to change, or keep the bug |
| `/v1/genesis`, checked against the hash | One more request for each client, and a client of one node has no hash |
| The header `handoff-chain-id` alone | A node could still return the id under another chain id, for which every node later reports `expired` |
| **That header, confirmed by the transaction's own signature** | Chosen. A signature is valid for one chain id |

**Fix.** `NodeClient` compares each id of a submission's response, and that of a status, with the expected one. Another id is an invalid response, so `Client` asks the next node.

**Cost.** One signature verification for each node, and one SHA-256 digest for each transaction, which Rust computes with the multi-buffer routine. A proxy must pass the response header `handoff-chain-id`.

**Tests.** `crates/client/tests/id_check.rs`, and "a response with another id than the transaction's is invalid" in TypeScript.
