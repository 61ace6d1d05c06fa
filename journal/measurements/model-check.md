# Model checks of consensus, recovery and the switch

## Problem

The pipelined protocol is not a published one. PBFT and Simplex vote only on top of a certificate, while a validator here
votes on top of its own last vote, skips votes, and crosses into the next term without a timeout. Stable-leader Simplex in
`commonware-consensus` lets a later finalization cancel a lone timeout. Here a timeout is final, and only an unsigned
complaint is retractable, so that case does not arise. Recovery, two live epochs and the upgrade from Jolteon all interact
with these rules, in schedules that random simulation rarely reaches.

`crates/model` explores them exhaustively with `stateright`. `docs/protocol/safety.md` has the rules and proofs. A language model
wrote both. The earlier Jolteon models are at commit `c634743`.

## Models

Both have four validators of equal stake, and the Byzantine one has signed everything. Restarts come on top of it.

- **Consensus.** Each honest signature is a step, and any block tree within the bounds may be proposed. Invariants: no two
  commits conflict, and every prepared block at or above a commit descends from it. The deadlock check runs a fixed
  schedule from every state, in which the three honest validators must commit after at most two timeout certificates.
- **Switch.** Each epoch is a committed log. Two members stay, one leaves, one joins, and one restarts with or without its
  disk. Invariants: P1 to P3, the leaver outlasts the tail, and nobody signs with a record that omits its signatures.

Reachability properties fail a test whose bounds are too small: for example, a handover must commit despite a timeout
certificate for its term, and both epochs must commit at once.

## What the first draft got wrong

| Draft | Consequence | Fix | Evidence |
| --- | --- | --- | --- |
| A commit vote sets the lock to its certificate | Votes out of order lower the lock: fork | Take the maximum | Checker |
| Recovery only abandons a term | A rolled-back validator follows a losing branch of that term through a handover: fork | Raise the last vote to the term's last round | Checker |
| Timeouts had no stated signature domain | A timeout of 0.3.0 is replayed: fork | The signed bytes differ | Checker |
| One completeness mark for a key | After a nonce in the tail and a second restart, the node resumes in the next epoch on an empty record | A tail nonce sets no durable mark | Checker, with a mark for each epoch |
| A last block could have a child in its term | An old timeout for the next term survives the nonce: fork | The last block takes the term's last round | On paper. The search was stopped at 17 GB, and the fix makes the case unrepresentable |
| The current term after the migration was unstated | Migrated validators in term 0 and a lagging one in term 1 deadlock | All start in term 1 | On paper |
| Anchor (b) had a second clause | None: the first clause implies it | Deleted | On paper |

## Results

No counterexample to the corrected rules. The 41 default tests took 21 s on two cores of a busy machine. The rows marked
"ignored" ran once on four threads each, the longest for 236 s. The block limit counts all branches together.

| Check | Terms | Blocks in a term | Blocks | Distinct states | Run |
| --- | --- | --- | --- | --- | --- |
| No fault | 2 | 2 | 4 | 603,800 | default |
| | 3 | 2 | 3 | 1,342,807 | default |
| | 2 | 3 | 5 | 16,288,442 | ignored |
| | 3 | 2 | 4 | 28,082,096 | ignored |
| Deadlock | 3 | 1 | 2 | 272,639 | default |
| | 3 | 2 | 3 | 12,406,907 | ignored |
| Deadlock, resume on an intact record | 2 | 1 | 2 | 228,117 | default |
| Lost disk, nonce | 2 | 2 | 3 | 250,891 | default |
| | 2 | 2 | 4 | 3,149,967 | ignored |
| | 3 | 2 | 3 | 6,256,909 | ignored |
| | 3 | 2 | 4 | 140,647,818 | ignored |
| Lost disk, nonce, root anchor kept | 2 | 2 | 3 | 251,201 | default |
| Two lost disks, nonces | 2 | 2 | 3 | 495,731 | default |
| Rollback, nonce | 2 | 2 | 2 | 78,464 | default |
| | 2 | 2 | 3 | 1,842,789 | ignored |
| Rollback, covering resume | 2 | 2 | 3 | 2,029,601 | default |
| | 3 | 1 | 3 | 21,849,272 | ignored |
| Upgrade after 3 Jolteon rounds | 2 | 1 | 4 | 243,438 | default |
| Upgrade after 4 rounds | 2 | 2 | 5 | 23,864,599 | ignored |
| Upgrade after 2 rounds, deadlock | 2 | 1 | 3 | 66,673 | default |
| Upgrade after 2 rounds, lost disk | 2 | 1 | 3 | 80,731 | default |

| Switch | Tail | Restarts | Distinct states | Run |
| --- | --- | --- | --- | --- |
| Competing transcripts, a dropped member | 2 | 0 | 767,626 | default |
| One transcript | 2 | 2 | 3,475,966 | default |
| One transcript, legacy switch | 0 | 1 | 87,584 | default |
| Competing transcripts, a dropped member | 2 | 2 | 57,305,686 | ignored |

Each of the first 26 weakened rules has a counterexample of 4 to 21 steps, which `--nocapture` prints. The two `Rule` enums list them.
Seventeen are forks, one delays progress, and eight violate an invariant of the switch. Two of the forks show that each
half of the rollback condition is necessary, even if the validator adopts every honest peer's lock and abandoned term.

## Takeover, the certified term and the operators' plan

Two designs let a standby replace a silent leader without a view change: it proposes the term's last round (block H), also from the
epoch's root, or it continues the term at the next round. The product does the second.

I expected to add steps for both. None was needed: blocks have no proposer here, and a term's first block could already be its last. Every
state count above stayed the same. What the model lacked was evidence that it reaches those executions, so each check now requires that either of two
blocks of one round can commit, and with handovers, that H from the root can win against the leader's block and lose against it.

The operators' plan had only a proof on paper. It is now a step, and every check has the invariant that a plan from two intact records covers
all signatures and commits. The switch model got a takeover block, which may replace the switch or any block of the tail.

| New check | Terms, blocks in a term, blocks | Distinct states | Run |
| --- | --- | --- | --- |
| Two lost records, then a plan | 4, 1, 2 | 421,950 | default |
| | 4, 1, 3 | 10,326,704 | ignored |
| All restart, one has a detected rollback, and the others resume without a wait | 2, 2, 2 | 386,528 | default |
| | 2, 2, 3 | 10,363,956 | ignored |
| | 3, 1, 2 | 8,502,132 | ignored |
| Switch with a takeover and one restart | | 9,736,874 | default |
| With two restarts | | 22,475,720 | ignored |
| With one restart and competing transcripts | | 188,398,448 | ignored, 613 s |

All hold, and so do the earlier ignored checks with the plan's invariant. Nine more weakened rules have counterexamples:

| Weakened rule | Result | Steps |
| --- | --- | --- |
| A voter follows a takeover that branches below its last vote but not below its lock | Fork | 8 |
| A voter returns to the leader's branch after a vote for H | Fork | 10 |
| A validator signs a timeout one term early, to end a split vote sooner | Fork with one lost disk | 18 |
| The live epochs share one certified term | Fork with one lost disk | 18 |
| A vote raises the certified term | The plan misses a signature | 4 |
| The plan abandons no term beyond the records; or has no lock | Fork | 11; 15 |
| The next epoch starts from a takeover of the tail; or that takeover ends the tail | Two roots; two logs | 15; 17 |

The early timeout was part of the first design. A nonce in term t abandons only t, so a lost timeout of t + 1 can join a
certificate after its signer has committed a block of t + 1. A complaint promises nothing, and may be sent early.

## Wrong guesses

- I expected that a nonce must abandon the following term too, since a validator may have voted one term ahead. It need
  not: that vote is for a block older than the nonce, which can no longer be prepared.
- I expected a fork if a term hands over after an unmarked block. There was none in two terms of four blocks, and the
  proof without recovery does not use the mark.
- The refusal of a last vote in an abandoned term as an anchor is not needed either. The model omits it.
- The limit of one term ahead prevents no fork that the checker found. Without it, the bound on progress and the plan's coverage fail.
- The switch model with competing keys and two restarts did not finish in 30 s. The default tests vary one at a time.

## Limits

The models restate the rules and share no code with the product, so they check the design. The simulator checks the code.
They are bounded and have equal stakes. The deadlock check shows that a commit is possible, not that the timers reach it,
and skips states in which a validator is still recovering.

The switch model assumes the consensus model's result for each epoch, and does not run two instances vote by vote. It
treats a transcript and its `Ready` as one payload, and has no rollback. The detection of rollbacks, the thresholds of 90%
and 30 s, keys that arrive at run time and payload availability are not modelled.

## Resuming

`resume.rs` has four validators, three blocks, one epoch boundary and an observer with a checkpoint. It checks that no validator with access to that checkpoint resumes if every
journal ends below it, and that false answers cannot stop an intact quorum. Six changed rules each have a counterexample.

It omits the time limits, changes of the set, handoffs as evidence, and answers that precede their sender's evidence. The simulator's `rollback_evidence.rs` tests the limits and handoffs.

## Proofs across epochs

`floor_proofs.rs` has four validators whose journals end in any of three epochs, and a lost history of four. It checks that nobody resumes below a floor that it or an answering peer has
verified, in 207,148 states and under 1 s. Five weakened rules have counterexamples of 3 to 6 steps. They restate [bugs of the product](../bugs/floor-proof-covers-one-epoch.md), and the model was written
with those known. It omits the time limits, the limit of 4,096 statements, lost syncs and changes of the set.

## The trusted hash

`trusted_hash.rs` has every combination of leaves, rotations and Byzantine members of four validators, and a joiner. Its two checks have 63,714 and 73,495 states, and seven changed rules have
counterexamples. It omits clocks, the journaled statement, hashes that are several epochs ahead, and the light client.
With the [state hash](../decisions/trusted-state-hash.md), stake no longer matters. That model has 30 states, and eight changed rules have counterexamples.

The model showed that the rule for blocks needs the old set's bound too. If Byzantine members hold half of the old set and under 1/3 of the new one, one honest commit vote completes a certificate
for an abandoned tail. That is outside the fault model, and `docs/protocol/safety.md` now states the assumption.
