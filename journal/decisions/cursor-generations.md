# A cursor names its generation, and one without is generation 0

## Problem

After a recovery with a loss, an exchange's cursor could lie above the new log's end. The node returned empty pages until the log had passed it, so the deposits below it were never listed. A model
tester found that on real processes by following `docs/integrators/exchanges.md`, whose only remedy was an announcement by the operators.

## Decision

A page has a `generation`, which the next request sends as a header. A cursor of an older generation above the shared log gets `history_replaced` with the cursor to resume from.

The page has the number in its body too. A node can learn of a generation during a long poll, and the response header is added later than the handler's check. So the handler checks the cursor again after it
has read the entries, and labels the page with the lineage of that check. Otherwise a lagging node could accept an old cursor, catch up to the recovered history, and return it with the new number.

## Requests without a generation

| Option | Cursor beyond the log's end | Cursor that the log has passed | Cost |
| --- | --- | --- | --- |
| Serve them | Skips | Skips | None |
| Refuse a cursor beyond the log's end | Refused, if it asks in time | Skips | None |
| Also refuse for a while after the recovery | Refused | Skips, if the exchange was down for that long | A constant, and an outage for the others |
| Put the generation into the high bits of `next_position` | Refused | Refused | Programs compare it with positions and log sizes, so they would be silently wrong in another way |
| Treat it as generation 0 | Refused | Refused | After such a recovery, the program must send the header |

The last was chosen. A stale cursor at position `p` and a rewound one that has reached `p` again make the same request, so no rule serves one and refuses the other. At 4,000 transfers/s the log passes a cursor
within as long as the lost history lasted, so the second option would mostly skip. The cost arises only after a recovery with a loss, when the exchange has to reverse credits anyway.

## Clients

The SDKs send the generation only with a cursor, and remember none. A client-wide highest number would let one lying node make every honest node `stale` for all requests. `history_replaced` ends the failover, since the
only node that could serve that cursor is one on the discarded history.

The OpenAPI document first declared the header as a nullable integer. The generated Python client then passed an `int` to `httpx`, which raised a `TypeError`. It is now not nullable, and that client's test sends it.

## Tests

`no_cursor_skips_a_deposit_after_a_recovery_with_a_loss` in `crates/cli/tests/api/exchange.rs` runs the documented procedure on four processes. `clients/typescript/test/cursors.test.ts` has the failover.
