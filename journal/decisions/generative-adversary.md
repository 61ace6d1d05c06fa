# A generative adversary

Reviews of two releases each found a halt by one validator that 100,000 seeds had missed. The simulator's Byzantine nodes applied
14 written rewrites, and none of them named a block that its engine had not proposed. The campaign also never used the default term.

## Finding the fields of a message

| Option | Verdict |
| --- | --- |
| Flip bytes | It exists already. Most results do not decode or verify, and the sender is then ignored for 5 s |
| Derive `BorshSchema` or a visitor | Not built. It needs a derive on every wire type in the product, and Borsh's schema refuses two types of one name (`Message`, `Proposal`, `Manifest`) |
| **Record the encoder's writes, and answer the decoder's reads** | Chosen. Each write is one primitive, and its width stands for its type. The decoder rejects what is malformed, and shows where a list's element ends |

Forwarding and consensus were then both rewritten. The new stream, ping and pong messages needed no code, the signed complaint needed
five lines, and one block carrier was deleted. The price is that a height, a round and a timestamp share one pool.

Field mutation cannot produce blocks that name each other by hash, so a typed generator makes branches. Its rules for rounds,
heights, payloads, carriers and order are sampled independently. **It was written by someone who had read the three faults below.**
It has no script of them, but its dimensions were chosen with them in mind, so their rediscovery says less than a blind test would.

## Rediscovery on the consensus of 0.4.0

Each cell is the number of odd seeds, from seed 1, up to the first failure whose strategy shows that fault.

| Version | Ancestors of a future term fill the tree | Fetched handovers get votes terms ahead | Unknown parents stall a term |
| --- | --- | --- | --- |
| 1 | Not in 2,000 | 994 | Not in 2,000. One seed stalled for 8.2 s, below the bound of 10 s |
| 2 | Not in 4,048 | 497 | 928 |
| 3 | 317 as retained memory, 407 as a halt | 219 | 497 |

Both later versions followed a miss.

- Version 2 bounds a term without a commit by 5 s. It makes two thirds of the tips regular, since an invalid tip hides its
  ancestors, sends to all nodes more often, and gives distant terms a weight of their own.
- Version 2 still missed the first fault in 60 seeds with its rounds, payloads and carrier forced as a diagnosis. By reading, the
  links reordered the ancestors, and a tree with 2 MiB free passes the latency bound. So version 3 orders the links, as TCP does,
  mostly uses each carrier's natural order, and requires that memory returns to 32 MiB once the adversary stops.

## Rediscovery with the fixes reverted

The fixes came with a rewrite of consensus, so each planted bug removes the new checks and does not restore the old code.

| Planted bug | Odd seeds at `b4133a9` | Property |
| --- | --- | --- |
| `future-term-ancestors` | 1,091 | `BoundedMemory` |
| `fetched-handovers` | 39 | `HonestSigning` |
| `unknown-parents` | 7 | `BoundedLatency` |

These are single samples: at `d348616`, the last two took 296 and 287.

A fourth, `repeated-justification`, took 778 odd seeds at a later commit. The mutation that splits a list's element was added with that fault
in mind. Whether the failing seed needs it was not checked.

The other 25 planted bugs are found too. 22 took at most 67 even seeds. `no-signature-check` survived 150 even seeds, since
with default terms a scripted adversary rarely leads, and took 16 odd seeds once some of those had a scripted leader.
`vote-for-legacy-transcript` survived 150 even seeds and took 17 at a later commit. `no-placement-check` took 585.

## What else it found

| Finding | Outcome |
| --- | --- |
| With terms of one or two rounds, an honest leader voted two terms ahead, without any adversary | The proposer and the signer check the term |
| Insolvent clients deposed an honest leader, in the 14th odd seed | Known, and fixed by the new mempool |
| Early messages were retried after their sender's penalty: 130 pairings in one step | Fixed |
| An observer's upstream could repeat an invalid page without a penalty: 918 pairings in one step. Found once observers were added to odd seeds | Fixed |
| An aggregator verified and sent the same sum four times in a round | Fixed |
| With terms of two rounds across regions, honest nodes prolonged an adversary's outage beyond 10 s. One stayed on two uncertified handovers after a timeout certificate. And a leader that had to wait for a certificate announced a short gap, so a standby split its votes | Both fixed. With the campaign restricted to five regions and terms of 1 to 3 rounds, 6 of 700 seeds failed before and none after. The fixes were not measured apart |
| One faulty aggregator got an honest leader timed out | The leader now shares more certificates |

## Wrong checks

- "A commit vote follows a known prepare certificate" failed in 23 of 400 seeds, because the checker does not see a certificate that
  its aggregator sends to nobody. It was removed. The check of the current term has the same blind spot, and so counts a block as
  prepared once a quorum could have voted for it.
- A fixed allowance of 500 honest pairings a second failed in 5 of 1,552 seeds on the new consensus. The one that was examined showed
  the repeated sums. The allowance is now 200 a second, and four for each node and block.
- "No term times out unless an adversary has led" failed in about 0.7% of seeds. Some timeouts came from the set-up, and the others from
  the last finding above. The protocol bounds such a delay and does not promise to avoid it, so the summary counted them instead. The check was [restored](prolonged-faults.md#checks-that-had-been-relaxed) later.
- Pausing leaders until the adversary led took up to 25 simulated seconds when it was not a preferred leader. Now the new leader
  becomes the adversary.

## Limits

Several adversaries do not coordinate. It signs no mutated dealing or relay packet. No bound covers throughput, or the share of terms that an adversary leads.
