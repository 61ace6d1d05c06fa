# An exit from a late handoff, and votes

## Problem

Limits cannot stop a validator from dying just after the freeze. 0.3.0 then had no exit, no way to remove a validator and no
way to change a parameter. A timer would make P1 to P5 depend on clocks, so the exit had to be an entry in the log.

## Decisions

These were chosen by reasoning and checked with the model. No alternative was built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Identity of a proposal | Its content; the first vote opens it | A `propose` action and an id: offline signers would wait for its commit |
| Lifetime of a vote | 7 days, counted with the current stake | One epoch: too short for people, and a handoff would erase a vote in progress |
| Bound on the state | 8 votes for each owner | A global cap: a few large owners could fill it |
| When a drop is allowed | From 5 s after the freeze until the transcript commits | From the freeze: any member could restart a healthy DKG |
| New session id | The hash of the block with the drop, as the anchor | A counter: it would change the stored epoch summary and the audit |
| `min_validators` | A vote ignores it | Enforcing it: it changes only at a handoff, so it could block its own change |
| Destination of the fee | The zero account | Burning: the supply check and every checker would need a counter |
| Owner change | Renames the pending member | A map from validator to key: every reader of a set would need it |

A transcript can be proposed before a drop in an ancestor block commits. A voter that had executed the drop would wait forever
for that block's session, and the term would time out. Voters remember the superseded session ids and approve such a block,
since execution ignores its command.

## Checks

The model has 48,706 states. Each of six weakened rules has a counterexample of five steps: a drop after the transcript, an
unchanged session id, a second freeze, a vote by half of the stake, unbonding twice, and a vote that keeps `min_validators`.
Its exit property holds only while a running member is in both the frozen and the pending set, because neither may be empty.

The simulator's scenario sends withdrawals and votes at 16 points of a late DKG, and requires that each kind both wins and
loses against the transcript.

## Not solved

A stalled handoff whose transcript 0.3.0 committed cannot drop a member. Its statement may be signed already, and a second
statement for the same epoch would break P1 for light clients.
