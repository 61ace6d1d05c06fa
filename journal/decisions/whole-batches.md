# Binary batches, admitted as a whole

## Problem

Offered 700,000 transfers/s, four validators answered a refusal after 1,050 ms at the p99, committed 65 to 84% of their capacity, and took 337 to 357 MiB. A batch with many senders
always has a light one, so nearly every batch was admitted in part and answered at its commit. Each refused batch also cost 430 KB of JSON, and several rounds with the payload actor.

Unless stated, the figures here are single runs on a 32-core machine with a load average of 50 to 200, where the same work took up to twice the CPU time from one run to the next.

## Admission

| Option | Result |
| --- | --- |
| Answer a partly admitted batch at once, with `pending` | Not built. A client that waits for commits would have to submit the admitted part again |
| Refuse every batch unread while the queue is full | Not built. It hides committed batches, which [three earlier bugs](../bugs/fixed-batches-exhaust-allowance.md) did, and it refuses light senders |
| Ask the payload actor for room before verifying | Not built. A refusal would wait for the busiest thread |
| Count the senders in the HTTP layer too | Not built. It is a second copy of the fairness rule |
| **One decision for each batch, which the HTTP layer repeats for 1 s** | Chosen |

The mempool has room for all new transfers of a batch or for none. A batch is light only if each of its senders would stay light with all of its transfers. A refusal publishes the limit
and the senders' counts. The HTTP threads then admit batches while their own count is within that limit, so the queue stays full and almost nothing is verified in vain. The earlier pause
waited for an eighth of the queue to drain, and then verified whatever arrived. It is deleted, with the admission in parts.

A refused batch is still decoded and hashed, since only its ids show whether it has committed. So this does not "refuse before parsing", except past the limit of submissions in progress.

The refusal's p99 was 26 to 86 ms in eight runs, and its median 6 to 8 ms. Four runs with other allocators or their settings had 67 to 123.

A batch must fit the remaining room, so a flood of single transfers that keeps the queue at its limit can exclude batches of 1,000. The SDKs then shrink their batches to the retry budget, down to 32.

## Binary bodies

[An earlier entry](http-scheduling.md#no-binary-batch-body) rejected them, since JSON took 3% of a node's time. That ignored overload, in which a node parses every offered transfer
and executes only the admitted ones. It also ignored the HTTP/2 window of 1 MiB, which holds two JSON batches or six binary ones.

Each transaction has a length, so that one with a long reference or an unknown action fails alone. Errors stay JSON inside the binary results, so they can gain fields.

The TypeScript SDK became slower, since it converts hex in JavaScript and `JSON.stringify` is native. In alternating runs it submitted 48,085, 49,660 and 48,933 transfers/s before, and 43,120, 41,995 and 39,719
after. That is four times its target, and the node's time is the scarcer, so it sends binary too.

## The origin's stages

The shares are from `perf` on one node that committed a quarter of the transfers and refused four times as many. Each floor is an estimate for one admitted transfer.

| Stage | Share of the node | Floor | What remains |
| --- | --- | --- | --- |
| Receiving the body and sending the results | 7% | 0.1 µs: two copies of 220 bytes | HTTP/2 framing, and a third copy |
| Decoding, ids and the check for committed ids | 7% | 0.15 µs: three SHA-256 blocks | Paid for refused transfers too |
| Signatures | 5% | That of the verifier | |
| The waiter table | 1% | 0.05 µs: one insertion and one removal | Cache misses |
| The stream in the payload actor | 10 to 15% | 0.2 µs: one account look-up and one copy | A box for each entry, and a B-tree of the items in flight |

The waiter table had a B-tree node, a vector, a SipHash and a metric look-up for each transfer. It now has one entry for each request until the admission, and one table slot after it.
The stream no longer checks a transfer again in the state that admitted it, scans its proposed ids after a block that executed all of its transactions, or reads other origins' entries.
The payload thread's share fell from 28% to 19%, together with [the leader's batches](batches-through-the-leader.md). The noise hid each change's own gain.

## The block limit had a fixed point

The nodes still committed 130,000/s with half of their cores idle. A trace showed blocks of 2 MB and 128 KB in turn, every 100 ms. With a full window, a limit was granted up to a time
250 ms ahead, and the next block got nothing. Behind that was a second cause, found by calculation. The pacer waits 75 ms after a medium block and 25 ms after a full one, and the part of a
limit above 2 MB was discarded, which stops the growth near 190,000/s. That part now carries over: `a_backlog_grows_the_blocks_until_all_are_full`.

## Single transfers

A request took 41 allocations in the HTTP thread, and the allocator a quarter of its time. A committed one now skips the general result path, and shares the numeric headers of its block.
The harness gave each of its threads 12,000 requests/s at 60 to 100 µs, which saturated them. It now gives each 7,000.

## Memory

`heaptrack` found a peak heap of 159 MB in a node of 280 MiB, of which 40 MB were the ledger's change log. Releasing that log earlier brought the node to 216 to 249 MiB. Before that:

| Allocator | MiB | The node's CPU time over the harness's |
| --- | --- | --- |
| glibc | 273 | 0.57 |
| jemalloc 5.3 | 282 | 0.62 |
| mimalloc 2.0 | 280 | 0.62 |
| glibc with fixed thresholds of 1 MiB for `mmap` and 2 MiB for trimming | 234 | 0.58 |
| glibc with three arenas | 225 | 0.58 |

Neither setting is the default. The first maps each large block's buffers again, and the second shares locks with threads of low priority.

## The harness

- A transfer of a batch counted as acknowledged when the call returned. With one bad signature, that was after every node had refused it. At `capacity`'s rate of invalid
  transfers, this would have put 0.5% of all transfers behind the slowest node. Each now counts when its commit arrives.
- `scripts/benchmark-http.sh` divided the CPU time of the load and of its backlog by the transfers of the load's duration alone. So the earlier 26 to 30 µs for each transfer were about twice too high.
- The final check reads the log in binary, 190 bytes for an entry instead of about 500.

## On an idle machine

Commit `58baac8` alternated with `470ec86` on 32 cores without AVX-512, each with its own harness. The later one has every change of the peak's path, and `docs/performance.md` has its figures. No run had a violation or an unacknowledged transfer.

| `58baac8` | Three runs |
| --- | --- |
| `single`: transfers/s; µs on the HTTP threads of all four nodes | 57,464, 81,368, 81,344; 66, 73, 77 |
| `batches`: transfers/s; µs of a node | 164,902, 164,651, 177,131; 13.8, 13.4, 12.1 |
| `overload`: transfers/s; a refusal's p99; MiB | 143,848, 131,037, 150,625; 1,022, 1,011, 949; 336, 340, 343 |
| `overload_retries`: transfers/s; requests for each | 151,358, 159,632, 155,988; 1.02, 1.01, 1.01 |

**Single requests gained nothing.** Their median rate fell by 5%, and the HTTP threads took 86 to 95 µs. The new harness has more threads and sent later, so it may send fewer requests in each read. That is not traced.
