# One table of cases for untrusted providers

**Problem.** Model testers showed 17 ways in which one provider decided a light client's result: a false recovery, an omitted deposit, an old balance, a stalled
stream, a fork that counted as compared. Rust, TypeScript and the relayer each had the rules in their own code and their own tests, and each had other holes.
Most had one form: a response without a proof, such as an error code or an empty page, was used as if it had one.

**Decision.** The rules are the same in both clients, and [`provider_cases.json`](../../vectors/provider_cases.json) states them as data. A case lists
providers, a call and its result, and runs in both orders of the providers. The responses have real signatures, and come from executed histories. The relayer
runs the cases whose providers do not alter their responses, since it reads no pages or balances.

1. A provider's error is only its own failure. The client derives a recovery from the handoffs.
2. A provider counts as compared only with a consistency proof that succeeded.
3. What no proof covers is checked against what the other providers prove.

The code before the fix fails 28 of the first 40 cases in Rust and 30 in TypeScript, and its relayer 2 of 8. The table also found a hole in the first version of the fix.
When the Rust client repeated a balance request from a higher position, a provider whose proof was too old dropped out of the comparison, and a fork that
withheld its consistency proof won the second round.

## An account's page

| Option | Result |
| --- | --- |
| A hash chain for each account in the state | It would prove completeness, but changes the state root and costs the commit path a hash for each transfer. It covers no existing entry |
| Ask only `--min-providers` providers | The default of 1 would leave the bug |
| Ask all, and end the page at the lowest `next_position` | One empty page stalls the stream |
| Ask all, merge, and end at the highest | A liar skips past the end of the honest pages, which hold at most 5,000 entries |
| Ask all, discard refuted pages, and end where a majority has confirmed | Built first. See below |
| **Ask all, discard refuted and outdated pages, and end at the lowest of the rest** | Chosen |

A model tester broke the majority rule in three ways. Two liars skipped a deposit after the honest provider's full page, and that provider counted as compared.
With two providers, one held an idle account's cursor with empty pages until the other had pruned it. And one partitioned node delayed each page by 3 s, or a
hanging one by the request timeout. So the lowest end decides, an empty page must reach its provider's own checkpoint, and a majority shortens the wait to 1 s.
What remains is a delay: a faulty provider can add that second to each page, or shorten each page to one entry.

The others are asked after the first page has arrived. A node's read barrier then guarantees that an honest page is not empty if the first one has an entry, so an
empty one can be discarded. A page that agrees is a provider's word and needs no verification. Only one that adds an entry is verified, so honest providers
cost bandwidth and decoding, but no hashing.

On a loaded machine, `verify-entries` read a backlog of about 15,300 entries in 0.16 to 0.22 s from one provider, and in 0.33 to 0.37 s from four (three
alternating runs each, development profile). With four honest providers, epochs of 6 s and steady transfers, 88 runs of the command and 37 TypeScript calls had
no failure and no uncompared provider, half of them with a minimum of 4.

## Generations without a handoff

The position up to which a cursor's generation is kept needs every generation since. Two recoveries in one epoch leave one without a handoff, and the saved
history drops old ones. Taking the lowest `resume_from` of any provider lets one liar rewind an exchange. Resuming from 0 is safe, but pruning nodes cannot serve
it. A generation's id is a hash, and its child names it, so any node can serve it without trust. That is the route `/v1/generations`.

## The first seconds of a recovery

Until `first_trusted_epoch`, a recovered chain and a fork have the same proofs, so only a provider's claim separates them. Skipping a provider that makes the
claim was the first idea. It is wrong, because the client would then verify lost entries from a provider of the discarded history. So the call fails with
`stale`. The comparison is repeated without the claimants, and a conflict among the rest is final. A false claim can thus suppress only a conflict that needs the
liar's own proofs, which it could have withheld, and it gets no result accepted.

## Silent providers

By default a client still misses a conflict that only a silent provider has. No client can avoid that and tolerate a dead provider. Take two runs with the same
responses from all other providers. In the first, provider P is dead. In the second, P has a conflicting proof, and its messages are delayed. A client that
tolerates a dead provider returns at some time t in the first run. If the delay exceeds t, the client has received the same bytes in both runs, so it returns the
same result in the second. The same holds for an entry that only P's page has. The client therefore names P, and `--min-providers` selects the other side.

## Not fixed

- `restore_trust` follows one provider's handoffs without a bound, so the holder of an old key can delay it.
