# Votes name their history, and a recovery with a loss begins a generation

## The problem

Seven known issues had one cause: a vote signed `(chain_id, epoch, round, block)`, and nothing else. After `handoff recover` had discarded blocks, the discarded
certificates stayed valid on the recovered chain, since the validators and the epoch numbers were the same. A partitioned honest validator could halt the recovered epoch,
any peer could stop nodes by replaying a page, an absent signer refused every epoch, and a node on the discarded history kept serving it beside an intact validator.

Release 0.5.0 guessed which history was the newer one from chain time (`HistoryOrder`, statement timestamps in two messages). Each guess needed the next: the list of
known issues went from 27 to 32 to 36, one fix lost data, and a clock fault could invert the order. The bytes did not say which history they belonged to.

## The design

| Part | Choice |
| --- | --- |
| Domain | `H(tag, statement_hash, generation_id)` replaces the chain id in a vote |
| Generation | A plan with a possible loss defines one: number, parent, plan hash, branch, log size, first trusted epoch |
| State | `Recover(Generation)` appends it to `EpochState::lineage`, and later statements hash it into `transcript_hash` |
| Peers | A node after generation 0 announces its number. A lower peer asks for a proof, and then follows or stops |
| Activation | `EpochState::protocol_version` is the version of the epoch's switch block. `Feature::StatementVoteDomain` needs version 5 |

`docs/protocol/safety.md` has the rules, and `crates/model/src/generations` checks them.

## Where the code differs from the first design, and why

- **No genesis hash in the domain.** Each statement names the one before it, and epoch 0's "statement hash" is the genesis hash, so it adds nothing. `EpochState` does not have it either.
- **Only votes have an old format.** Timeouts, complaints and proposals are never stored, and the upgrade is a coordinated restart, so they always sign the newest domain.
- **`first_trusted_epoch` is a field of the generation.** With the old `Freeze` command, only validators that had applied the plan voted for a freeze, so a leader lost its term if a
  third lacked the plan, and the command needed a retry timer. Now the state machine freezes each earlier epoch itself, and the timer is gone.
- **No field in `Hello`.** The replica announces the number once to each peer. A chain without a lossy recovery sends nothing, and the network crate knows nothing of it.
- **A certificate is a proof too.** With handoffs alone, a straggler at the branch could not follow the recovered chain until its first handoff, and every vote that it saw was invalid.
- **Any head in the epoch after the branch counts as discarded.** The first version compared the head with `branch_rounds[1]`. But a plan can keep blocks of the next epoch and
  still end before the last block of the tail, and `ChainHead` forgets the round of that block at the boundary. A false stop costs one data directory. A false pass would mix two logs.
- **Siblings.** Two recoveries from the same backups have the same parent. A head is kept only if it precedes the branch of every generation that just one of the two lineages has.

## Traps that came up while building it

- **The first checkpoint after an outage lacks the generation.** A checkpoint is due at the first block of a new interval, which is the first block after the recovery, and that block is often
  empty, because a term after three without a certificate has one empty block. A joiner that installed this state would have had a head after the branch and no lineage, and would have stopped on
  the proof. Validators now sign no checkpoint between the branch and `Recover`. One predicate, `lacks_generation`, decides both that and what a node may install.
- **The log check during a download.** It compares the node's log with the offered checkpoint before the state is complete, so a discarded snapshot from a dishonest peer stopped a
  recovered node that was still in the branch's epoch. Only the state shows the generation. The check is skipped until the first trusted epoch, where the executor and backfill make the same comparison.
- **Penalties.** Honest nodes of two generations send each other invalid certificates, and a penalty ignores a peer for 5 s to 85 minutes. The two generation messages bypass it, and adoption clears it.
- **The vote counter.** Resetting the safety record on adoption would put it below the counter, and each later start would count as restored. The rounds stay, and only the locks and the last block's hash go.
- **A proof of conflicting votes** in the old format can join honest votes of two chains with one id. It is refused unless the chain's name has the suffix that makes its id unique.

## The remote signer

A signer must vote in a generation before any certificate of it exists. Three options:

| Option | Verdict |
| --- | --- |
| Take any lineage from the node, and reset the record | Compromised nodes would fork the chain through honest signers |
| Take any lineage without a reset, and reset on a proof | Forks in two steps: the signers certify a false generation that branches below a commit, and that certificate then resets them |
| Accept a lineage only with a new record | Safe, but every operator replaces a record after each loss, and a new record protects nothing for a while |
| **Take a lineage that keeps the signer's locks, never go back, and reset only on the recovery proof** | A false generation keeps every commit, and a reset signer signs only from the proof's last epoch |

The retired group keys are in a ring of 4,096 checksummed slots, without a sync: the write happens at the switch, and a lost slot only means that the operator replaces the record.

## The serving gate

An empty node that reaches only a discarded history cannot tell, so the old test ("it does not download it") can never pass. But that history has no running quorum, so the node's nonce cannot commit
there. `history/unconfirmed` exists from a start at height 0 until the node has recovered, and the API answers `stale` meanwhile. The first version checked before the handler at any height. That refused
`/v1/epochs/0` on a node without blocks. A check of the height before the handler would miss a long poll that outlasts a snapshot's installation, so the check follows the handler.

## What was deleted

`HistoryOrder` and its three thresholds, `is_on_newer_history`, the statement timestamps in `Progress` and `CatchUpRequest`, the proposal of `Freeze` with its timer, and six conflicts that were strings.
The fork check stays for forks within one generation. It no longer protects intact nodes from a third of the stake on a history that *0.5.0* discarded, since that has no generation, so the upgrade steps
say to delete such directories.
