# Light clients beside two running histories

A model ran this once on real processes, on a busy 32-core machine. Four validators with epochs of 8 s were backed up at 233 entries, ran on for three more, and were restored and recovered with a loss.
Their lost directories resumed in a second network namespace, so the discarded history kept a quorum and stayed two epochs ahead. Its API was forwarded to the clients, and listed first.

| Client | Command line | TypeScript |
| --- | --- | --- |
| In the common prefix, with both histories | Follows the recovered one, and reports the other | The same, and verifies the new entry at position 233 |
| Recovered, with only the discarded history | Exit code 4 | `stale` |
| On the discarded history, with both | Exit code 9 with `log_size` 233, also later without the recovered node | `history_replaced` with 233 |
| From the new trusted hash, with both | Follows the recovered one | Not run |
| A state that 0.5.0 saved on the discarded history, or on the recovered one | Exit code 9; fetches the preimage and ignores the discarded history | Not run |
| One of three recovered nodes is paused | 5.3 s | 6.1 s |
| One of two recovered nodes is paused, and the third node is discarded | 15.0 s, since there is no majority | Not run |

The command line also continued from a state that TypeScript had saved. The commands `light-client`, `receipt` and `verify` of 0.5.0 follow the recovered chain and ignore `generation_preimage`.
Its `audit` fails at the first recovered handoff, because it compares the field with the transcript's hash.
