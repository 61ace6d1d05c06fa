# The violations that a second checker reported for 0.5.0

A model tester wrote a second promise checker for `6d5550b`, which is not in this repository. It runs ten validators in three emulated regions, with remote
signers, pruning nodes, fees, churn and 18 kinds of fault, and replays the log in its own model of the ledger. On release 0.5.0 it reported 274 violations in 48,736
requests, among them "set of epoch 2 differs from the changes before its freeze". Three more runs crashed in its self-test.

**Verdict: the model was outdated. No violation remains.**

## Method

Another model tester updated a copy of that model from `docs/protocol/ledger.md`, `docs/operators/governance.md` and `docs/integrators/api.md`, without reading the ledger's code, and before the first run.

| Rule of 0.5.0 | The old model |
| --- | --- |
| A displaced member with an accepted change stays until the next freeze, and counts toward neither size limit | Removed it at once |
| The limit on unproven stake holds with and without such members | Had one set |
| A dropped member's stake, and what it unbonded since the freeze, unbond from the epoch that the handoff begins | Used the epoch after |
| A stake change meets the parameters of its effective epoch | Used the current ones |
| An owner lock survives a leave and a join. A withdrawal can get `displacement_pending`. The inactive smallest member of a full set cannot change anything | Lacked these |
| `pending` waits for a read barrier, so its limit is 5 s | Expected it at once |

The two bugs of `6d5550b` that the checker used to report apart, a voided change and a stale `/v1/status/epoch`, now count as violations.

The self-test corrupts one event of the history at a time, and requires a report. One corruption needed a 202, but `?wait=false` now usually returns the commit
itself: a run has 0 to 13 unrepeated transfers that got `pending`. That corruption now makes the 202 from a 200.

## Results

Other builds and tests kept the load average at about 30 on 32 cores. Every run detected all 33 corruptions.

| Seed | Variation | Requests | Faults | Handoffs | Displaced members that stayed for one epoch | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 7301 | The reported command | 51,071 | 21 | 50 | 4 | 0 |
| 7302 | | 46,750 | 20 | 38 | 4 | 0 |
| 7303 | `shared_cores` | 46,564 | 21 | 60 | 4 | 0 |
| 7304 | An unbonding period of 40 s, with 216 releases | 57,999 | 21 | 45 | 2 | 0 |
| 7305 | `shared_cores`, no fee at genesis | 48,349 | 21 | 67 | 3 | 0 |
| 7307 | Only late handoffs, since no run above had a drop. Two drops and one withdrawal took effect | 39,009 | 25 | 33 | 5 | 0 |

As a control, the old model checked the history of seed 7301. It reported 219 violations of the ledger's rules, with the same message about epoch 2. Four sets differed,
which is the number of displaced members that stayed. The first violation is a change by such a member, which the old model had already removed.

## Limits

- A seed fixes the schedule of faults but not the timing, so the history with 274 violations was not itself checked again.
- Inactivity is not in the log. The model accepts `too_much_unproven_stake` if some set of faulted or new validators explains it.
- No run replaces a whole frozen set, exhausts an owner's free entries or reaches the limit on new accounts.
