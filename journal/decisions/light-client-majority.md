# A light client leaves a silent provider only beside a majority

## Problem

A call left a silent provider after 5 s once any other had proved progress. [A fork that still signs checkpoints is such a provider](../bugs/light-client-waits-for-silent-node.md), so with two
providers a pause of 14 s hid the conflict, and the result did not say so.

## Options

| Option | Wait with one dead provider | Missed conflicts |
| --- | --- | --- |
| Leave after one provider's progress | About 5 s | One dishonest provider and a pause of 5 s |
| Always use the request timeout | 15 s | A pause of 15 s |
| Require every provider | The call fails | None |
| Leave after a majority agrees, report the rest, and offer a minimum | About 5 s with three providers, 15 s with two | A majority on the fork and a pause of 5 s, or a pause of 15 s. Both are reported |

The last was chosen. The third is `--min-providers` with the number of providers. It is no default, because one dead provider would stop every client.
A URL that is listed twice counts once, and a provider of a lower generation does not count.

The TypeScript client remembers since when a node has been silent, so beside a majority only the first call waits for it. An exchange calls `fetchReceipt` for each deposit.

## Tests

`crates/client/tests/light_client/silence.rs` has the former expected failure with its inputs unchanged, and the new bound. Three tests required two providers to finish within the request timeout while one was
silent, which is the behavior that hid the conflict. They now list three: `the_light_client_leaves_a_paused_node_before_the_request_timeout`, the `verify-balance` step of
`commands_leave_a_paused_node_before_the_request_timeout`, and "a light client with a majority leaves a silent node".
