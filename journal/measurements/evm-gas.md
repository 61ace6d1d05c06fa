# Gas of the Solidity light client

The limit is 300,000 gas for a whole handoff transaction. All figures are from `npm run gas`: signed transactions in
`@ethereumjs/vm` 10.1.3 with Prague rules, solc 0.8.39 through the IR pipeline, on the chain in `vectors/`. Gas is
deterministic, and does not depend on the number of validators. It varies by a few hundred with the zero bytes in calldata.

## Steps

Each row adds one change to the row above it, and is a commit.

| Change | Commit | One handoff | Own gain | Three in one call | Transfer, new checkpoint |
| --- | --- | --- | --- | --- | --- |
| Plain Solidity; two slots for each of two epochs | `86cc704` | 243,836 | | 637,869 | 251,367 |
| One slot for each epoch, at index `epoch % 2` | `bd8759f` | 231,274 | 12,562 | 628,043 | 251,644 |
| Hash to the curve and the pairing input in assembly | `08a68a6` | 219,383 | 11,891 | 591,112 | 239,725 |
| No bounds check on each field read | `67330ba` | 219,211 | 172 | 590,596 | 238,932 |
| One pairing check for all handoffs of a call | `8f84533` | 221,044 | −1,833 | 525,829 | 240,563 |

- **One slot.** The slot holds `keccak256(statement_hash ‖ group_key)`. The next statement carries the first half as
  `previous_hash`, so a handoff needs no extra calldata. A checkpoint needs 32 bytes more. The cost is that a wrong key
  and a wrong predecessor give the same error.
- **Field reads.** The guess was that the bounds checks were most of the remaining overhead. They were 172 gas. The
  change stayed because it also made deployment 145,000 gas cheaper.
- **The shared pairing check** is a trade-off. It saves one pair and the pairing's base cost (70,300) for each further
  handoff, and pays three G1 multiplications (about 36,000). A single handoff costs 0.8% more, and each further one 19%
  less: 149,777 instead of 184,319. A relayer that runs once a day sends twelve at a time, so it was kept. `67330ba` is
  the version to take for a relayer that sends every handoff alone. The vector "two invalid signatures with a valid sum"
  exists because this is where equal coefficients would be a forgery.

## What is left

A trace of the first handoff, 220,985 gas, by opcode:

| Item | Gas |
| --- | --- |
| Pairing check, three pairs | 135,600 |
| Two hashes to G1 (map 22,444, modexp 1,200, addition 950) and eleven SHA-256 calls (2,396) | 26,990 |
| Base cost | 21,000 |
| Calldata, 1,188 bytes | 14,028 |
| Storage | 12,600 |
| Event | 1,262 |
| All other opcodes | 9,505 |

Writing the rest in assembly could save at most 4.3%, and would make the rules unreadable. The third pair and the second
hash, about 46,000 gas, are the price of this signature scheme over a plain BLS key.

A transfer under the stored checkpoint costs 65,360, and a handoff that is already verified 56,070. Both are exactly
the calldata floor of EIP-7623, so their execution is free.

On proofs from a four-validator devnet, two handoffs cost 221,020 and 221,009. The receipt cost 297,778, of which about
51,000 is paid once, when the contract's first checkpoint fills three empty slots.

## Options estimated but not built

| Option | Estimate | Why not |
| --- | --- | --- |
| Decompress on chain | Saves 240 bytes of calldata, about 4,000 gas | Two square roots in Fp2 need 384-bit multiplications, each a modexp call |
| Store the key uncompressed | Saves about 3,300 gas of calldata, adds six slots | 5,000 gas for each slot written |
| Truncate the commitment to 160 bits and pack it with the epoch | Saves about 2,900 | 80-bit collision resistance for a key that dealers can bias |
| Store `H(base_message)` | Saves about 7,000 for each checkpoint, adds 15,000 to each handoff | Handoffs are the cost that a bridge cannot avoid |
