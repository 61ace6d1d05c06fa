# Journal

The journal records why the system is as it is: [decisions](#decisions), [measurements](#measurements) and [bugs](#bugs).
An entry describes the code at the time of its writing. The [manual](../README.md#documentation) describes today's.

`scripts/index-journal.sh` generates this index. Each section is in the order of the file names.

## Decisions

Each entry has the problem, the options with their numbers, and the reason for the choice.

- [The creator of an account pays for it](decisions/account-fee.md)
- [Account history and balance proofs](decisions/account-history.md)
- [Reproductions whose set-up the fixes changed](decisions/adapted-reproductions.md)
- [Warnings for an unreachable address and for scarce resources](decisions/address-and-resource-warnings.md)
- [Aggregation: staggered aggregators, a tree, or everyone verifies every dealing](decisions/aggregation.md)
- [Splitting the ledger into epoch, chain and application](decisions/application-boundary.md)
- [Staking is a module, and the chain takes only proven validators](decisions/application-modules.md)
- [An application transaction declares its work, and large ones have their own class](decisions/application-transactions.md)
- [The backlog after an outage](decisions/backlog-after-an-outage.md)
- [Two upstreams for nodes outside the set](decisions/backup-upstream.md)
- [The state stays in memory, with balances apart from their accounts](decisions/balance-table.md)
- [Batches through the leader](decisions/batches-through-the-leader.md)
- [The benchmark harness](decisions/benchmark-harness.md)
- [Raising the capacity across regions](decisions/block-stream.md)
- [Transaction signatures cover the genesis hash, and say so in one bit](decisions/bound-signatures.md)
- [A recovery report reads the log for a fixed time](decisions/bounded-recovery-report.md)
- [Paying a CSV file exactly once](decisions/bulk-payments.md)
- [Catch-up: one request, and the server chooses](decisions/catch-up.md)
- [Cheaper blocks on one machine](decisions/cheaper-blocks-on-one-machine.md)
- [Cheaper signatures and pairings for each block](decisions/cheaper-votes.md)
- [CI runs as timed stages, and the planted bugs are switches](decisions/ci-stages.md)
- [Client failover](decisions/client-failover.md)
- [Client heartbeats](decisions/client-heartbeats.md)
- [Final answers and checked input](decisions/client-input-and-outcomes.md)
- [The SDKs' retry budget](decisions/client-retry-budget.md)
- [The throughput of one client process](decisions/client-throughput.md)
- [Pruning waits for archives](decisions/confirmed-pruning.md)
- [The consensus protocol](decisions/consensus.md)
- [Heartbeats and buffers for 1,000 validators](decisions/constant-cost-heartbeats.md)
- [The contract stores a root only with a consistency proof](decisions/contract-log-consistency.md)
- [A cost model for the simulator](decisions/cost-model.md)
- [What every node pays at the peak](decisions/cost-of-a-follower.md)
- [The cost of leading at the peak](decisions/cost-of-leading.md)
- [A cursor names its generation, and one without is generation 0](decisions/cursor-generations.md)
- [Diagnosing a stopped chain](decisions/diagnosis.md)
- [A catch-up sends fingerprints of its pages, and a joiner loads no genesis](decisions/differences-in-a-catch-up.md)
- [Getting a payload to 150 validators](decisions/dissemination.md)
- [Review of the DKG proof](decisions/dkg-proof-review.md)
- [Proving the DKG](decisions/dkg-proof.md)
- [The DKG scheme](decisions/dkg-scheme.md)
- [A DKG that waits for no paused validator, on any hardware and with 1,000 validators](decisions/dkg-without-timers.md)
- [Ed25519 batch verification](decisions/ed25519-batch-verification.md)
- [Changing the execution rules of a running chain](decisions/execution-rules.md)
- [A new genesis must state its fee](decisions/explicit-fee.md)
- [A client with several nodes requires the genesis hash](decisions/explicit-genesis-hash.md)
- [The failure path: takeover, redundant aggregators and overload](decisions/failure-path.md)
- [Leader changes and failed validators at the peak](decisions/faults-at-the-peak.md)
- [Streams, credits and the inclusion bound](decisions/flow-control.md)
- [Fuzzing handlers in the state that they expect](decisions/fuzzing.md)
- [The gate: who deals, who verifies and when](decisions/gate.md)
- [A generative adversary](decisions/generative-adversary.md)
- [An exit from a late handoff, and votes](decisions/governance.md)
- [Health by votes, and two processes with one key](decisions/health-by-votes.md)
- [A start reads one catalog for each 1,024 segments](decisions/history-shards.md)
- [One byte budget for the HTTP API](decisions/http-memory.md)
- [HTTP reads](decisions/http-reads.md)
- [Submissions ahead of reads](decisions/http-scheduling.md)
- [Snapshots are increments by item, merged at the start](decisions/incremental-snapshots.md)
- [Running another application on a node](decisions/key-value-application.md)
- [A node that falls behind at the peak](decisions/lagging-nodes-at-the-peak.md)
- [Leader faults in the harness, and load from several machines](decisions/leader-faults-and-drivers.md)
- [Leader placement: scores from committed round trips](decisions/leader-placement.md)
- [One leader policy, and the causes of timeouts in a handoff](decisions/leader-policy.md)
- [Stable leaders or rotation](decisions/leaders.md)
- [Leaving a stopped gateway or a lagging node](decisions/leaving-a-failed-path.md)
- [The ledger's state: persistent Merkle vectors](decisions/ledger-state.md)
- [Light clients order histories by generation](decisions/light-client-generations.md)
- [A light client leaves a silent provider only beside a majority](decisions/light-client-majority.md)
- [A light client verifies nothing without its history](decisions/light-client-requires-history.md)
- [The light client's verifier](decisions/light-client-verifier.md)
- [What a recovery or an export may lose, and who learns of it](decisions/lost-history.md)
- [What the last pass over the manual and the names left](decisions/manual-and-style-of-0-6.md)
- [The memory allocator](decisions/memory-allocator.md)
- [Rules ask for a named feature](decisions/named-features.md)
- [Network time](decisions/network-time.md)
- [What a node can know about its disk, its keys and its clock](decisions/node-health.md)
- [The old log in untrusted object stores](decisions/object-stores.md)
- [One protocol on one machine](decisions/one-protocol.md)
- [One model of the staking rules, one backoff, and the replica's parts](decisions/one-staking-model-and-one-backoff.md)
- [An operator key acts inside a wrapper action, and an external signer gets a hash](decisions/operator-key.md)
- [Recovery by the operators](decisions/operator-recovery.md)
- [One multiproof for each page](decisions/page-multiproofs.md)
- [A long gap is restored in parallel](decisions/parallel-restore.md)
- [The participation record](decisions/participation-record.md)
- [Searching for peers during a stall](decisions/peer-search.md)
- [The peer transport](decisions/peer-transport.md)
- [Pipelined consensus: the design, and what went wrong on the way](decisions/pipelined-consensus.md)
- [The nodes enforce that a plan's intact reports were current](decisions/plan-attestations.md)
- [How a plan selects and begins a generation](decisions/plans-and-generations.md)
- [Scripted scenarios detect the planted bugs in CI](decisions/planted-bug-scenarios.md)
- [Starting the DKG when the freeze is proposed](decisions/predicted-freeze.md)
- [Presence proofs before a handover skips a candidate](decisions/presence-proofs.md)
- [The campaign missed six liveness bugs](decisions/prolonged-faults.md)
- [Protocol version 7, in a program that still speaks version 5](decisions/protocol-version-7.md)
- [One table of cases for untrusted providers](decisions/provider-rules.md)
- [Pruning whole epochs](decisions/pruning-whole-epochs.md)
- [`Ready` commits with the transcript](decisions/ready-before-endorsement.md)
- [A saved receipt is linked by a consistency proof](decisions/receipt-links.md)
- [Relaying between validators without a link](decisions/relay.md)
- [The relayer, and halting the contract](decisions/relayer.md)
- [What one faulty aggregator, relay or leader can cost](decisions/relays-and-aggregators.md)
- [Passphrases and the remote signer](decisions/remote-signer.md)
- [Resumption is a pure state machine](decisions/resume-machine.md)
- [The configuration states whether a node is a validator](decisions/roles.md)
- [The routes of a block: localities, gateways, copies and sums](decisions/routes-of-a-block.md)
- [Sealed exports](decisions/sealed-exports.md)
- [The manual keeps procedures and design, and the crates keep the reference](decisions/short-manual.md)
- [Bounds in the simulator](decisions/simulator-bounds.md)
- [The simulator](decisions/simulator.md)
- [Slow hosts and slow leaders under load](decisions/slow-hosts-under-load.md)
- [Clients avoid a node that sends late](decisions/slow-origins.md)
- [Limits on new and inactive stake](decisions/stake-limits.md)
- [A standby node takes over through the signer's lease](decisions/standby-nodes.md)
- [Storage: own files, and the vote's sync](decisions/storage.md)
- [Mailboxes, the signer and the vote counter](decisions/structure.md)
- [Every node keeps the roots of the log's subtrees](decisions/subtree-roots.md)
- [A freeze suspends the validators that stay unreachable](decisions/suspensions.md)
- [The switch: drain or overlap](decisions/switch.md)
- [The tail of a handoff on hosts that lose CPU time](decisions/tail-of-a-handoff.md)
- [The bytes after a corrupt entry stay in their file](decisions/tails-of-entries-files.md)
- [Changes to fault tests](decisions/test-changes.md)
- [The trusted hash names a state](decisions/trusted-state-hash.md)
- [The unmerged speed work](decisions/unmerged-speed-work.md)
- [The history records a proof obligation for each part of the log](decisions/unproven-ranges.md)
- [`handoff upgrade check`, and data directory version 6](decisions/upgrade-check.md)
- [Carrying 0.3.0 chains over](decisions/upgrade.md)
- [Handing off a protocol version](decisions/version-activation.md)
- [Connections negotiate a range, and an unknown tag earns no penalty](decisions/version-negotiation.md)
- [Validators audit each other's votes](decisions/vote-audits.md)
- [Votes name their history, and a recovery with a loss begins a generation](decisions/vote-domain-and-generations.md)
- [A vote's sync overwrites zeros](decisions/vote-sync.md)
- [When a store counts as a copy](decisions/what-counts-as-a-copy.md)
- [Binary batches, admitted as a whole](decisions/whole-batches.md)
- [A validator resumes only with a witness or a confirmation](decisions/witnesses.md)

## Measurements

These are the methods and results of benchmarks, checks, trials and reviews.

- [Adoption trial](measurements/adoption-trial.md)
- [An adversarial reading of consensus, the engine and sync](measurements/adversarial-review.md)
- [The cost of a transfer after its commit](measurements/after-commit.md)
- [The baseline, v0.1.0](measurements/baseline.md)
- [The cost of a transfer, and overload](measurements/capacity-profile.md)
- [Checks of the first fixes after 0.6.0](measurements/checks-of-the-first-fixes-of-0-7.md)
- [The first second of a connection](measurements/cold-connections.md)
- [A node's CPU time for each transfer](measurements/cost-of-a-transfer.md)
- [Other measurements of the fixes' cost](measurements/cost-of-the-fixes.md)
- [Figures of releases 0.3.0 and 0.4.0](measurements/earlier-figures.md)
- [Gas of the Solidity light client](measurements/evm-gas.md)
- [From the journal to the disk: each stage against its floor](measurements/execution-pipeline.md)
- [Fault scenarios at 150 processes](measurements/fault-scenarios.md)
- [Figures of releases 0.4.0 and 0.5.0](measurements/figures-of-0-5.md)
- [The first fresh seeds under protocol version 6](measurements/first-campaign-of-version-6.md)
- [What limits four validators with three cores each](measurements/four-validators.md)
- [Short fuzzing runs before release 0.6.0](measurements/fuzzing-before-0-6.md)
- [A handoff on shared cores](measurements/handoff-on-shared-cores.md)
- [Ten reproductions that were inconclusive on 0.5.0](measurements/inconclusive-reproductions.md)
- [Catching up with 200 million accounts](measurements/large-catch-up.md)
- [Ten million accounts and a real epoch's log](measurements/large-data.md)
- [Starts with 200 million accounts, and handoffs with 20 million](measurements/large-states.md)
- [Light clients beside two running histories](measurements/light-clients-beside-two-histories.md)
- [The main job after generations and witnesses](measurements/main-job-with-generations.md)
- [Commit gaps when many validators restart](measurements/mass-restarts.md)
- [What a minority can do after the rewrite](measurements/minority-review.md)
- [Model checks of consensus, recovery and the switch](measurements/model-check.md)
- [Publishing to, reading from and restoring from an object store](measurements/object-stores.md)
- [Five-year-old chains, restores and 200 million accounts on processes](measurements/old-chains-and-restores.md)
- [Latency through a handoff on one machine](measurements/one-machine-latency.md)
- [Operator drills](measurements/operator-drills.md)
- [A new tester follows the operators' procedures](measurements/operator-procedures.md)
- [Real TCP under loss at an MTU of 1,500](measurements/packet-loss.md)
- [The peak with faults, on separate machines](measurements/peak-with-faults.md)
- [Peaks on separate machines](measurements/peaks-on-separate-machines.md)
- [Recoveries, applications and the running upgrade, tested from the manual](measurements/procedures-under-faults-0-6.md)
- [The promise checker at 150 validators](measurements/promise-check-of-0.5.0.md)
- [The promise check of 0.6.0](measurements/promise-check-of-0.6.0.md)
- [An independent check of the promises](measurements/promise-check.md)
- [Speed of the PVSS and of certificates](measurements/pvss-performance.md)
- [Two lossy recoveries and a sealed export on real processes](measurements/recoveries-with-generations.md)
- [The reference run after the rebuilt speed work](measurements/reference-runs-of-0-6.md)
- [The runs of release 0.6.0](measurements/release-runs.md)
- [Validators that return together](measurements/returning-validators.md)
- [A review of the changed tests, and the promise check before 0.6.0](measurements/review-of-the-changed-tests-of-0-6.md)
- [A review of the commit path and of the changed tests](measurements/review-of-the-commit-path.md)
- [1,000 validators, and shortages of one resource](measurements/scale.md)
- [The violations that a second checker reported for 0.5.0](measurements/second-checker-on-0.5.0.md)
- [The pipelined protocol on shared cores](measurements/shared-cores.md)
- [What a remote signer adds to a commit](measurements/signer-latency.md)
- [A simulated baseline with jitter and unequal hosts](measurements/simulated-jitter-and-unequal-hosts.md)
- [Where a transfer's time goes](measurements/stage-timings.md)
- [A test of the standby procedure on real processes](measurements/standby-operator-test.md)
- [A trial of snapshots, catch-up and stores](measurements/state-trial.md)
- [Object stores, `handoff pay` and verified pages under faults](measurements/stores-payments-and-pages-under-faults.md)
- [The test command on two cores](measurements/tests-on-two-cores.md)
- [Verdicts on eight documented limits of 0.6.0, and on some leads](measurements/verdicts-on-documented-limits.md)
- [The pipelined protocol on 150 machines](measurements/wan-pipelined.md)
- [Running on a wide-area network](measurements/wan.md)
- [Where the main job's time goes](measurements/where-the-time-goes.md)
- [Restarts with witnesses, and the cost of the write](measurements/witnesses.md)

## Bugs

Each entry has the symptom, the cause, and the fix or the reason why the bug is open.

- [A store on an aborted file system counted as a copy](bugs/aborted-file-system-counted-as-copy.md)
- [After a recovery with a loss, an absent validator's signer never voted again](bugs/absent-signer-after-recovery.md)
- [An account page could repeat an entry](bugs/account-page-repeated-entry.md)
- [An account query read eight pages from a store at once](bugs/account-query-reads-eight-pages.md)
- [One account grew every node's memory at no cost](bugs/accounts-grow-memory.md)
- [A new address replaced the current one at the freeze](bugs/address-change-at-freeze.md)
- [A faulty aggregator got an honest leader timed out in a handoff](bugs/aggregator-withholds-in-the-tail.md)
- [`transfer` paid the all-zero account silently](bugs/all-zero-recipient.md)
- [A leader that altered a recovery nonce silenced its validator](bugs/altered-recovery-nonce.md)
- [An application could build a node whose integers wrap around](bugs/application-without-overflow-checks.md)
- [`recover apply` removed a conflict's record and kept its entries](bugs/apply-clears-conflict.md)
- [An `apply` that was killed while it suspended the keys could not be repeated](bugs/apply-killed-while-suspending-keys.md)
- [`recover apply` refused a copied data directory](bugs/apply-on-copied-directory.md)
- [An abandoned plan lost a lower node's certified transfers](bugs/apply-overwrote-lock.md)
- [An archive with a discarded history confirmed the new entries](bugs/archive-confirmed-discarded-history.md)
- [An archive confirmed entries that it withheld](bugs/archive-confirms-withheld-entries.md)
- [An archive's key rotation suspended pruning](bugs/archive-rotation-suspended-pruning.md)
- [`audit` failed while the chain was stopped](bugs/audit-fails-on-stopped-chain.md)
- [`audit` required `/health/ready`](bugs/audit-refuses-serving-node.md)
- [`audit` did not ask the next node](bugs/audit-without-failover.md)
- [Audits saturated a slow archive and suspended pruning](bugs/audits-suspended-pruning.md)
- [`verify-balance` took its minimum position from a node of another chain](bugs/balance-checkpoint-from-another-chain.md)
- [A node that restarted without a quorum proved no balance](bugs/balance-proof-lost-at-restart.md)
- [`verify-balance` failed with a checkpoint interval above 3 s](bugs/balance-proof-with-long-checkpoint-interval.md)
- [A transfer for the base name has an unknown outcome](bugs/base-name-transfer-is-unknown.md)
- [`submit_batch` could exceed the limit of a body](bugs/batch-above-body-limit.md)
- [`submit_batch` was slow to reach a live node](bugs/batch-failover-delays.md)
- [Block fetches compete with a snapshot download](bugs/block-fetches-during-snapshot.md)
- [A peer's block request stopped a node with a damaged journal](bugs/block-request-stopped-node.md)
- [Blocked output kept a node from exiting](bugs/blocked-output-prevented-exit.md)
- [Late blocks crossed a standby's claim, and split the votes](bugs/blocks-that-cross-a-claim.md)
- [The documented bridge paid a deposit twice after a loss](bugs/bridge-claims-after-loss.md)
- [Open: a node prunes into a bucket whose server lacks its disk](bugs/bucket-server-without-disk.md)
- [The test of the global buffer limit depended on the kernel's buffers](bugs/buffer-test-depended-on-kernel.md)
- [The last failures of the seeded campaign](bugs/campaign-failures.md)
- [A node on a slow link never caught up](bugs/catch-up-on-slow-link.md)
- [The ceremony accepts old node keys with which the chain cannot start](bugs/ceremony-accepts-old-keys.md)
- [The ceremony accepted a rehearsal's data directory](bugs/ceremony-accepts-rehearsal-directory.md)
- [The check of timeouts missed an adversary that led without a commit](bugs/check-missed-a-leading-adversary.md)
- [The promise checker failed after a pause of its virtual machine](bugs/checker-after-a-clock-jump.md)
- [The simulator's checker forgot prepare votes from a replaced disk](bugs/checker-forgot-lost-prepare-votes.md)
- [The promise checker fails when a killed node is reaped](bugs/checker-races-with-exit.md)
- [The checker restarted a node whose directory was still locked](bugs/checker-restart-found-a-lock.md)
- [The checker refused a documented rejection](bugs/checker-unproven-stake-rejection.md)
- [A node that restarted without a quorum served no receipts](bugs/checkpoint-lost-at-restart.md)
- [A claim erased the checkpoint that proved a lost log](bugs/claim-replaces-conflicting-checkpoint.md)
- [One overloaded node made both SDKs delay valid transfers beside idle nodes](bugs/closed-window-blocked-other-nodes.md)
- [The SDKs returned a node's commit id unchecked](bugs/commit-id-unchecked.md)
- [A concurrent update made a correct `--trusted-hash` fail](bugs/concurrent-update-fails-trusted-hash.md)
- [`config check` refused the root of a volume](bugs/config-check-refused-mount-point.md)
- [A connected validator that signed nothing never counted as inactive](bugs/connected-validator-never-inactive.md)
- [Validators with 3% of the stake stopped all transfers with pings](bugs/consensus-pings-without-budget.md)
- [A signer on its node's machine counted as a witness](bugs/container-signer-counted-as-witness.md)
- [A node on a copy of a validator's directory is not ready while that validator is down](bugs/copied-directory-not-ready.md)
- [Copies of validators that started during a partition forked the chain](bugs/copies-started-during-partition.md)
- [A corrected clock jump stops the handoffs](bugs/corrected-clock-jump.md)
- [The deposit procedure skipped new deposits after a loss](bugs/cursor-after-loss.md)
- [A damaged blob was not fetched again](bugs/damaged-blob-not-fetched.md)
- [One damaged group kept the rest of its segment from being copied](bugs/damaged-group-hid-segment.md)
- [A damaged snapshot expired a current node's trust](bugs/damaged-snapshot-expired-trust.md)
- [A damaged snapshot hid an archive's whole log](bugs/damaged-snapshot-hides-log.md)
- [A peer that connected during the selection of dealers stopped the node](bugs/dealer-selection-panicked.md)
- [The two point decoders disagreed on x = 0](bugs/decoders-disagreed-on-x-zero.md)
- [Validators acknowledged transfers after their data directories were deleted](bugs/deleted-data-directory.md)
- [A deleted `snapshots/` directory was never replaced](bugs/deleted-snapshot-directory.md)
- [The tools miscounted a member whose departure is postponed](bugs/departing-member-miscounted.md)
- [`deploy` accepted an expired anchor on an idle EVM network](bugs/deploy-accepts-expired-anchor.md)
- [`deploy --state` ignored a recorded conflict](bugs/deploy-ignores-evidence.md)
- [`deploy` lost the contract's address after one RPC failure](bugs/deploy-loses-contract-address.md)
- [The deployment files had unsafe defaults](bugs/deployment-files.md)
- [The first status of an epoch listed the previous set's missing validators](bugs/diagnosis-of-previous-epoch.md)
- [A listed path that dropped large packets replaced a working link again and again](bugs/direct-path-replaces-working-link.md)
- [One node with a discarded history stopped every intact validator](bugs/discarded-blocks-stopped-intact-validators.md)
- [A node served discarded entries under the recovered chain's snapshot](bugs/discarded-entries-under-snapshot.md)
- [A restored node spread a discarded later epoch](bugs/discarded-epoch-served.md)
- [A history kept the frontier of a discarded snapshot](bugs/discarded-frontier-kept.md)
- [A displaced node never retired](bugs/displaced-node-never-retires.md)
- [A displacement voided an accepted stake change](bugs/displacement-voided-change.md)
- [The DKG waited for state roots](bugs/dkg-waits-for-state-roots.md)
- [TypeScript requested another route for the state keys `.` and `..`](bugs/dot-keys-reached-another-route.md)
- [A dropped stake unbonded one epoch late](bugs/dropped-stake-unbonded-late.md)
- [`--dry-run` showed no fee for a transaction that paid it](bugs/dry-run-showed-wrong-fee.md)
- [Partial messages on duplicate connections counted against no limit](bugs/duplicate-connection-buffers.md)
- [Two buckets of one server on EC2 counted as two copies](bugs/ec2-host-counted-as-two-copies.md)
- [A node with `archives = []` aborted once a validator had pruned more than it](bugs/empty-archives-overflow.md)
- [An empty bucket had no unpublished entries](bugs/empty-bucket-reported-complete.md)
- [One provider's empty pages stalled a stream](bugs/empty-page-stalls-stream.md)
- [A node's own close of a silent connection counted as a sign of life](bugs/end-of-stream-counts-as-arrival.md)
- [A node with a slow disk answered `stale` for an ended epoch](bugs/ended-epoch-stale-on-slow-disk.md)
- [Entries before a lost file could not be copied](bugs/entries-before-gap-not-copied.md)
- [Intact entries between a handoff and a gap could not be copied](bugs/entries-between-handoff-and-gap.md)
- [`handoff entries` omitted the newest entries on a node with a store](bugs/entries-omits-newest.md)
- [A node without the first block gave epoch 0 a start time of 0](bugs/epoch-start-before-first-block.md)
- [A late handoff never completed after a crash loop](bugs/evicted-candidate.md)
- [The manual's payment check trusted a node's commit id](bugs/example-trusts-commit-id.md)
- [A command waited for a name server after it had its answer](bugs/exit-waits-for-resolver.md)
- [`submit` never resolved many expired files behind a proxy](bugs/expired-files-never-resolved.md)
- [A node with expired trust accepted checkpoints](bugs/expired-node-accepted-checkpoints.md)
- [An export is called lossless after a run without the exporting node](bugs/export-after-run-without-exporter.md)
- [A chain from an export suspended validators although the old chain did not](bugs/export-enables-suspensions.md)
- [An export from outdated reports called itself lossless](bugs/export-from-outdated-reports.md)
- [An export and a plan ignored `history/conflict`](bugs/export-ignored-conflict.md)
- [An export omitted parameters that passed after the freeze](bugs/export-omitted-passed-parameters.md)
- [An export called current reports of release 0.3.0 outdated](bugs/export-rejected-legacy-reports.md)
- [A test expected every killed node to export](bugs/export-test-expected-no-refusal.md)
- [A failed export left its summary, and could not be repeated](bugs/failed-export-left-its-summary.md)
- [An archive omitted its failed directory store from its report](bugs/failed-store-omitted-from-archive-report.md)
- [Two providers without a key stopped a light client](bugs/false-conflict-evidence.md)
- [A false activity report makes a partitioned node serve an ended set](bugs/false-report-serves-ended-set.md)
- [A node with a fast clock blocked its own stream and deposed leaders](bugs/fast-clock-blocks-stream.md)
- [`--field` altered a Thai or Hindi reference](bugs/field-escapes-combining-marks.md)
- [One provider could hide the first of two recoveries](bugs/first-of-two-recoveries-hidden.md)
- [Retries of a few batches hide a committed batch](bugs/fixed-batches-exhaust-allowance.md)
- [The proof of a later history covered only one epoch](bugs/floor-proof-covers-one-epoch.md)
- [Forged handoffs made the contract impossible to halt](bugs/forged-handoffs-prevent-halt.md)
- [A plan missed a fork below the higher reports' journals](bugs/fork-below-the-journals.md)
- [The fork check stopped the intact validators](bugs/fork-check-stopped-intact-validators.md)
- [The fork check could not tell which history was discarded](bugs/fork-check-stopped-the-wrong-side.md)
- [A repeated handoff hid a fork](bugs/fork-hidden-by-repeated-handoff.md)
- [Two forks that had each passed a handoff did not detect their conflict](bugs/forks-after-their-own-handoffs.md)
- [A node that stopped pruning did not backfill](bugs/former-pruning-node-not-backfilled.md)
- [A former upstream displaced the pages of the present one](bugs/former-upstream-fills-page-queue.md)
- [A frozen set of only absent members had no exit](bugs/frozen-set-of-absent-members.md)
- [A full disk could not be pruned](bugs/full-disk-could-not-prune.md)
- [A full disk gave up on a store that was still being verified](bugs/full-disk-outran-a-slow-store.md)
- [The procedure for a full disk deleted entries that no archive had verified](bugs/full-disk-pruned-without-confirmation.md)
- [A new archive could not get a trusted hash from nodes with full disks](bugs/full-disk-with-empty-archive.md)
- [An archive could not catch up from validators with full disks](bugs/full-disk-with-lagging-archive.md)
- [A funded owner without free entries could not vote or rotate its keys](bugs/funded-owner-without-free-entries.md)
- [A look-up in a permanent gap got a retryable error](bugs/gap-look-up-was-retryable.md)
- [One certificate without its vote cost a running gateway its role](bugs/gateway-missing-from-a-certificate.md)
- [The genesis ceremony called added validators checked](bugs/genesis-unchecked-validators.md)
- [Headers were older than the awaited commit](bugs/headers-before-status.md)
- [At the connection limit, health checks got 429 without the `handoff-*` headers](bugs/health-checks-at-connection-limit.md)
- [Reads failed if proxies hid `/v1/status`](bugs/hidden-status-route.md)
- [A directory without its journal served another chain's entries](bugs/history-of-another-genesis.md)
- [The read buffers of HTTP/1.1 connections were outside the memory limit](bugs/http1-read-buffers.md)
- [The `Ready` of a validator with a hung disk stopped a healthy chain](bugs/hung-disk-signed-ready.md)
- [A node ignores SIGTERM while its key file's mount hangs](bugs/hung-key-mount-blocks-shutdown.md)
- [Idle connections make a node refuse reads](bugs/idle-connections-block-reads.md)
- [Idle sockets kept distant observers out](bugs/idle-sockets-block-observers.md)
- [Routes ignored each other's query parameters](bugs/ignored-query-parameters.md)
- [A validator that rejoined stayed inactive](bugs/inactive-after-rejoin.md)
- [An inactive member of a small full set could block joins in every epoch](bugs/inactive-member-blocks-joins.md)
- [Index backups were deferred without a log line](bugs/index-backup-deferred-silently.md)
- [`--intact` was ignored for a data directory of release 0.3.0](bugs/intact-ignored-for-migrated-record.md)
- [An intact quorum waits 30 s after a restart](bugs/intact-quorum-waits.md)
- [An intact report lacked the votes of another node of its signer](bugs/intact-report-of-a-replaced-node.md)
- [An intermittent read error of an index stopped the node](bugs/intermittent-index-error.md)
- [A `recover apply` that stopped in its journal write could not be repeated](bugs/interrupted-apply-refused.md)
- [One invalid signature disabled `verify`](bugs/invalid-signature-disables-verify.md)
- [An invented notice made origins complain about the next leader](bugs/invented-notice-blames-successor.md)
- [An admitted account made its admission irrevocable](bugs/irrevocable-admission.md)
- [A new leader dropped items whose block it later orphaned](bugs/items-of-late-orphans.md)
- [A joiner was reported as retired until the next checkpoint](bugs/joiner-reported-retired.md)
- [Each compressed block that the journal read allocated 2 MiB](bugs/journal-decompression-buffer.md)
- [The journal grew across restarts](bugs/journal-growth-across-restarts.md)
- [A truncated journal opened if its bounds file was lost too](bugs/journal-without-bounds-file.md)
- [A journal without its synced tail or a middle segment was accepted](bugs/journal-without-synced-bytes.md)
- [A key file inside the data directory was accepted](bugs/key-inside-data-directory.md)
- [Joins with invalid key proofs saturated the executor](bugs/key-proofs-saturate-the-executor.md)
- [`keys add` fails if the data directory is full](bugs/keys-add-on-full-disk.md)
- [`keys add` raced with its running node](bugs/keys-add-races-with-node.md)
- [Every node refused the longest lifetime while chain time lagged](bugs/lagging-chain-time-refused-transfers.md)
- [A node that fell behind at the peak did not return](bugs/lagging-node-never-returns-at-the-peak.md)
- [An honest provider caused exit code 7 or 8](bugs/lagging-provider-exit-code.md)
- [Damage among large entries was never backfilled](bugs/large-groups-never-repaired.md)
- [The largest client timeout panicked](bugs/largest-timeout-panics.md)
- [The certificate of an epoch's last block was not passed on](bugs/last-certificate-not-passed-on.md)
- [The only copy of the log was reported as removable](bugs/last-copy-reported-removable.md)
- [A late checkpoint matched no retained state](bugs/late-checkpoint-matched-no-state.md)
- [One batch puts 1,000 transfers into blocks for one fee](bugs/late-expiry-evades-fee-reservation.md)
- [Transfers that expire too late filled blocks without a fee](bugs/late-expiry-in-streams.md)
- [Images from before the launch resumed before an archive could connect](bugs/launch-skipped-reconnect-delay.md)
- [A leader handed over to itself without end](bugs/leader-hands-over-to-itself.md)
- [A leader that stopped between a proposal and its shards cost a timeout](bugs/leader-stops-before-its-shards.md)
- [The chain stops after the only relay between two groups has left](bugs/leaver-is-the-only-relay.md)
- [`light-client` held its lock during requests, and could discard `--trusted-hash`](bugs/light-client-lock-during-requests.md)
- [A running light client missed a recovery with a loss](bugs/light-client-misses-lossy-recovery.md)
- [Light clients returned `not_found` from a node of another chain](bugs/light-client-not-found-from-another-chain.md)
- [Two light clients moved a state file back](bugs/light-client-state-regression.md)
- [`light-client` waits 15 s for a silent node](bugs/light-client-waits-for-silent-node.md)
- [A validator's slow link stays full after an outage](bugs/link-stays-full-after-an-outage.md)
- [A node reported its own load time as a stop of the chain](bugs/load-time-counted-as-stop.md)
- [An empty or unknown `RUST_LOG` turned off the warnings](bugs/log-filter-hid-warnings.md)
- [A stored vote was unreadable without a quorum](bugs/log-read-needed-quorum.md)
- [Handoffs paused if the quorum needed a leader that was alone in its locality](bugs/lone-leader-vote.md)
- [A partitioned node held each long poll to its end](bugs/long-poll-on-stale-node.md)
- [A recovery plan was lossless although no disk held the log](bugs/lossless-plan-without-log.md)
- [A lost handoff outside the saved history yields no evidence](bugs/lost-handoff-without-evidence.md)
- [A lost history index was never written again](bugs/lost-index-not-rewritten.md)
- [A scan without an index truncated at a damaged group](bugs/lost-index-with-damaged-group.md)
- [A lost write of the replay window's file executed transfers twice](bugs/lost-spill-write-repeated-transfers.md)
- [A damaged snapshot hid the entries before a gap, although no recovery could have discarded them](bugs/lost-state-hides-newest-entries.md)
- [A value of a state map verified as a balance](bugs/map-value-proved-as-balance.md)
- [After the upgrade from 0.4.0, a replaced owner key kept its vote](bugs/migration-kept-old-owner.md)
- [A minority moved the timeouts](bugs/minority-moves-timeouts.md)
- [A ready node reported no missing entries although it lacked the log](bugs/missing-entries-not-counted.md)
- [A node without its keys was retired after a change of the owner](bugs/missing-key-after-owner-change.md)
- [Nodes pruned on the word of an address's former holder](bugs/moved-archive-address.md)
- [Pruning misses a move of an archive's DNS name](bugs/moved-archive-name.md)
- [With `archives = []`, a new disk skipped entries that no store had](bugs/new-disk-skipped-unpublished-entries.md)
- [nginx refused an oversized body without an error code](bugs/nginx-error-without-code.md)
- [A node drops a key that became pending after the last checkpoint](bugs/node-drops-new-pending-key.md)
- [A node of another chain made a paid transfer refused or expired](bugs/node-of-another-chain.md)
- [A validator helped its peers to resume below its own floor](bugs/nonce-below-resume-floor.md)
- [A false `not_found` overrides a slow honest node](bugs/not-found-beats-slow-node.md)
- [`not_found` counted without a checkpoint](bugs/not-found-without-checkpoint.md)
- [`npm run verify` ignored a recorded conflict](bugs/npm-verify-ignores-evidence.md)
- [`npm run verify` did not wait for the next checkpoint](bugs/npm-verify-long-checkpoint-interval.md)
- [A restarted observer never caught up with very short epochs](bugs/observer-behind-short-epochs.md)
- [One observer could use the sync budget of all observers](bugs/observer-exhausts-sync-budget.md)
- [An observer never caught up on a link with four times the chain's traffic](bugs/observer-never-catches-up-on-a-limited-link.md)
- [An old copy of a store counted as the store](bugs/old-copy-of-a-store.md)
- [A damaged old entry hid a recovery with a loss from the relayer](bugs/old-gap-disables-restore-detection.md)
- [An outdated history file replaced the history of a state](bugs/old-history-file-replaces-state-history.md)
- [A node of 0.3.0 that had never voted was refused after the upgrade](bugs/old-observer-refused.md)
- [The old `Ready` of a connected member completed a late handoff](bugs/old-ready-of-connected-member.md)
- [One hung or slow store failed the reads from the others](bugs/one-faulty-store-failed-reads.md)
- [One provider's invalid proof raised the alert for all](bugs/one-invalid-proof-raises-alert.md)
- [One slow peer held a lagging node in the block pipeline](bugs/one-slow-peer-holds-the-block-pipeline.md)
- [Peers without stake held a node at an outdated snapshot](bugs/outdated-offer-blocks-catch-up.md)
- [A placement contained round-trip reports from an earlier term](bugs/outdated-round-trip-reports.md)
- [A pause during a sync kept the chain stopped](bugs/outdated-sync-delay.md)
- [An overload collapsed the throughput](bugs/overload-collapse.md)
- [Valid joins gave the pending set 1,025 members, and its freeze aborted every node](bugs/oversized-pending-set.md)
- [A leave and a join removed the lock on an owner change](bugs/owner-lock-reset.md)
- [A leader that pads its blocks delays transfers](bugs/padding-delays-transfers.md)
- [A burst of page requests took gigabytes](bugs/pages-held-between-jobs.md)
- [A partial participation record was served as complete](bugs/partial-participation-record.md)
- [Open: a part of a subtree suspends pruning](bugs/partial-subtree-suspends-pruning.md)
- [A path that drops large packets is not avoided](bugs/path-drops-large-packets.md)
- [A paused node held a Rust submission for 30 s](bugs/paused-node-stalls-submission.md)
- [The status had an outdated count of pending transactions](bugs/paused-node-test-on-a-starved-host.md)
- [`pay` paid rows twice after a recovery took chain time back](bugs/pay-after-chain-time-goes-back.md)
- [Four ways in which `pay` did not finish a file](bugs/pay-lookups-fees-and-rewinds.md)
- [`pay` paid almost nothing over an uplink of 1 Mbit/s](bugs/pay-on-slow-uplink.md)
- [`pay` paid 1 for the row `ACCOUNT,1,000,`](bugs/pay-surplus-field.md)
- [`pending` for a transaction that was not admitted](bugs/pending-without-admission.md)
- [An unstaked peer stopped the chain with pings](bugs/pings-stop-chain.md)
- [`verify --state` refused a pipe](bugs/piped-state.md)
- [A lossless plan rested on a report from before the chain's last run](bugs/plan-counted-premature-report.md)
- [A plan counted entries as kept that their only node withheld](bugs/plan-counts-withheld-entries.md)
- [A plan and an export accepted reports of two forks](bugs/plan-merged-forks.md)
- [`recover plan` refused validators whose head came from a snapshot](bugs/plan-refused-installed-snapshot.md)
- [A lossless plan overwrote transfers, because no node waited for the intact ones](bugs/plan-resumed-without-intact-stake.md)
- [The planted-bug check failed although it had found every bug](bugs/planted-bug-exit-status.md)
- [A test's node found its reserved port in use](bugs/port-probe-inherited-by-child.md)
- [A position was acknowledged twice after every journal was cut](bugs/position-assigned-twice.md)
- [A proof for a size past the end of the log got a retryable error](bugs/proof-past-the-end-was-retryable.md)
- [One provider could announce a recovery](bugs/provider-announces-recovery.md)
- [The logs of two providers were not compared](bugs/provider-logs-not-compared.md)
- [One provider could omit a deposit from a verified page](bugs/provider-omits-deposit.md)
- [One provider could select an old balance](bugs/provider-selects-old-balance.md)
- [Nodes pruned into stores whose disks were absent](bugs/provisional-directories.md)
- [A seed or a small validator took over the links between validators](bugs/proxy-replaces-direct-connection.md)
- [`keys prune` deleted a live key](bugs/prune-deletes-live-key.md)
- [`pruned` for a transaction that had just committed](bugs/pruned-before-barrier.md)
- [A node with stores responded `pruned` while it backfilled](bugs/pruned-while-backfilling.md)
- [An upgraded node or a file server's client pruned into a directory without its disk](bugs/pruning-into-directory-with-new-identity.md)
- [A node pruned into the mount point of an unmounted store](bugs/pruning-into-unmounted-store.md)
- [A new pruning node fetched the whole log while an archive was down](bugs/pruning-joiner-fetched-whole-log.md)
- [Pruning left a single, unverified copy](bugs/pruning-on-one-copy.md)
- [A new pruning node skipped entries that no archive had](bugs/pruning-skipped-unarchived-entries.md)
- [A read error permitted pruning without a confirmation](bugs/read-error-permitted-pruning.md)
- [A read succeeds if only nodes of another chain answer](bugs/read-from-only-another-chain.md)
- [Intact entries stayed a gap for minutes after a read error](bugs/read-retry-too-slow.md)
- [A joiner signed `Ready` before its record covered its key](bugs/ready-before-durable-record.md)
- [A validator on a hung file system stayed ready](bugs/ready-on-hung-file-system.md)
- [A validator that listed itself as `not_voting` was ready](bugs/ready-without-votes.md)
- [`handoff receipt` downloaded handoffs without end](bugs/receipt-downloads-endless-handoffs.md)
- [The deposit procedure rejected a valid deposit](bugs/receipt-from-stale-node.md)
- [`receipt` saved the receipt of another position](bugs/receipt-of-another-position.md)
- [`receipt` failed with a checkpoint interval above 3 s](bugs/receipt-with-long-checkpoint-interval.md)
- [A plan did not name the receipts before a gap](bugs/receipts-before-a-gap.md)
- [A recovered node neither read its gap from the stores nor pruned](bugs/recovered-node-ignores-stores.md)
- [`recover report` created a data directory that root owned](bugs/recovery-directory-owned-by-root.md)
- [Recovery refused the only surviving disk of a 0.3.0 chain](bugs/recovery-from-legacy-commit-proof.md)
- [A recovery ignored the incoming set after its key had committed](bugs/recovery-ignored-incoming-set.md)
- [A recovery kept the conflicting entries](bugs/recovery-kept-conflicting-entries.md)
- [A recovery with a loss kept the entries that it discarded](bugs/recovery-kept-discarded-entries.md)
- [A lossless recovery from an older release's disk did not resume](bugs/recovery-of-older-release.md)
- [A recovery looked like a fork until its first trusted epoch](bugs/recovery-reported-as-fork.md)
- [Recoveries with a loss, combined with one fault, on real processes](bugs/recovery-scenarios-on-processes.md)
- [Nodes started from a lossless plan whose report was outdated](bugs/recovery-started-before-every-apply.md)
- [A restored node's `not_found` hid a conflict](bugs/refusal-hides-restored-chain.md)
- [The HTTP layer refused senders for which the queue had room](bugs/refusals-before-admission.md)
- [A chain that was relaunched from an export with its old keys never started](bugs/relaunch-with-old-keys.md)
- [A slow relay lost its routes, and the retries kept it slow](bugs/relay-backlog.md)
- [One validator could exhaust the relay budgets of others](bugs/relay-budget-abuse.md)
- [Route probes exhausted a link's relay budget](bugs/relay-probe-budget.md)
- [A shortage of CPU time started relays](bugs/relay-storm-in-a-cpu-shortage.md)
- [The relayer ran forever with a wrong `--contract`](bugs/relayer-address-without-code.md)
- [The relayer relayed nothing if its batch exceeded the balance or a fee cap](bugs/relayer-batch-above-balance-or-fee-cap.md)
- [The relayer relayed nothing if its batch exceeded the gas limit](bugs/relayer-batch-above-gas-limit.md)
- [One slow node stopped the relayer](bugs/relayer-delayed-by-slow-node.md)
- [The relayer ignored the real chain behind a forger's handoff](bugs/relayer-drops-retired-checkpoint.md)
- [The relayer exited if its provider was behind the deployment](bugs/relayer-exits-on-lagging-provider.md)
- [A gap in the relayer's events hid a fork](bugs/relayer-gap-hides-fork.md)
- [A node on a discarded history made the relayer halt a contract of the recovered chain](bugs/relayer-halts-recovered-contract.md)
- [The relayer reported no fork after an EVM reorganization](bugs/relayer-keeps-reorganized-event.md)
- [A lagging RPC backend starved the relayer](bugs/relayer-lagging-backend.md)
- [The contract accepted two transfers at one position](bugs/relayer-misses-restored-log.md)
- [The relayer let the contract expire although a newer checkpoint existed](bugs/relayer-omits-last-checkpoint.md)
- [The relayer stopped on an idle EVM network](bugs/relayer-on-idle-evm.md)
- [Pruned EVM logs stopped the relayer's report](bugs/relayer-pruned-logs.md)
- [A report never outbid a transaction that the provider did not count](bugs/relayer-report-behind-uncounted-transaction.md)
- [One failed send kept the relayer from halting the contract](bugs/relayer-report-unaffordable-after-rpc-error.md)
- [The relayer could not report a checkpoint whose key it had retired](bugs/relayer-report-with-retired-key.md)
- [The relayer skipped a page of accepted checkpoints in every pass](bugs/relayer-scan-skips-lost-checkpoint.md)
- [The relayer found no fork through a provider with a small log range](bugs/relayer-small-log-range.md)
- [A provider's rate limit stopped the relayer](bugs/relayer-starved-by-rate-limit.md)
- [The relayer never resumed after an outage of sends](bugs/relayer-stuck-after-send-outage.md)
- [A restarted relayer never replaced its stuck transaction](bugs/relayer-tip-at-fee-limit.md)
- [One lying EVM provider raised a conflict, or ended the relayer](bugs/relayer-trusts-one-evm-provider.md)
- [The relayer's offer depended on a provider's error text](bugs/relayer-unknown-refusal-text.md)
- [The relayer compared no checkpoint if epochs were shorter than its steps](bugs/relayer-with-short-epochs.md)
- [Withheld commits postpone a restarted validator's recovery](bugs/released-commits-postpone-recovery.md)
- [A `remove` vote could leave proven stake only to a departing member](bugs/removal-counted-departing-stake.md)
- [One `remove` evicted two validators](bugs/removal-of-two-validators.md)
- [`wait --disk-removable` missed damage since an archive's last verification](bugs/removal-on-outdated-verification.md)
- [A `remove` vote of revision 3 replayed with another outcome](bugs/removal-replayed-differently.md)
- [A leaver's disk was removable on a confirmation that had verified nothing](bugs/removal-without-archive-verification.md)
- [A renewal needs revert data](bugs/renewal-needs-revert-data.md)
- [The relayer renewed trust with an unproven checkpoint](bugs/renewal-without-consistency-proof.md)
- [Reopening a sealed segment truncated it at a corrupt entry](bugs/reopened-segment-truncated.md)
- [A completed `recover apply` could not be repeated](bugs/repeated-apply-refused.md)
- [A repeated `--trusted-hash` failed after a handoff](bugs/repeated-trusted-hash.md)
- [A replaced owner that had joined again kept its vote after the upgrade](bugs/replaced-owner-joined-again.md)
- [A replaced signer record made a plan lossless](bugs/replaced-signer-record-hid-votes.md)
- [A replaced state hid that the deposit cursor was replaced](bugs/replaced-state-hides-replaced-cursor.md)
- [The replacement of a frozen set omitted validators that had registered again](bugs/replacement-omitted-registered-validators.md)
- [An intact report did not count a generated key](bugs/report-ignored-generated-key.md)
- [Request bodies in HTTP/2 receive windows were not charged](bugs/request-bodies-in-receive-windows.md)
- [Resends filled a slow link](bugs/resends-fill-slow-link.md)
- [A restarted archive forgot its damaged entries](bugs/restart-forgot-damage.md)
- [Restored validators resumed beside a restarted archive](bugs/restarted-archive-not-awaited.md)
- [Restarts one at a time moved chain time by an hour](bugs/restarts-add-up-to-a-clock-jump.md)
- [Restarts kept a full disk from being pruned](bugs/restarts-filled-the-journal.md)
- [A restored chain gave exit code 4](bugs/restored-chain-seemed-unavailable.md)
- [A resubmission inherited an earlier refusal](bugs/resubmission-inherits-refusal.md)
- [A restored validator resumed an epoch that it knew to have ended](bugs/resume-below-verified-checkpoint.md)
- [Validators resumed below the entries of their own history](bugs/resumed-below-own-history.md)
- [A lost history that resumes stops the clients of the new trusted hash](bugs/resumed-history-stops-trusted-hash.md)
- [Barriers and lanes stayed in the proposal queue](bugs/retained-barriers-and-lanes.md)
- [A node retires after its owner and its keys have both changed](bugs/retired-after-owner-and-key-change.md)
- [A retired key kept a replacement node disabled](bugs/retired-key-disables-replacement.md)
- [One client's retries made a node refuse every batch](bugs/retried-batch-excludes-others.md)
- [One retried transaction left later batches unsent](bugs/retried-transaction-blocks-batches.md)
- [The Rust `Client` alternated between overloaded nodes](bugs/retries-skip-idle-node.md)
- [A review of the README's assumptions](bugs/review-of-the-assumptions.md)
- [After one start as root, the service's user could not start the node](bugs/root-start-broke-service.md)
- [`submit` skipped the reachability check of a new owner](bugs/rotation-after-acceptance-unchecked.md)
- [A key rotation and one lost disk stopped the chain](bugs/rotation-and-lost-disk.md)
- [A rotation on a remote signer and one lost validator stopped the chain](bugs/rotation-on-remote-signer.md)
- [A repeated key rotation reported success and changed nothing](bugs/rotation-to-the-same-keys.md)
- [An RPC failure discarded the relayer's resumed fork search](bugs/rpc-failure-resets-fork-search.md)
- [One corrupt entry without an index deleted the rest of its segment](bugs/scan-deleted-intact-entries.md)
- [Stake changes ignored the parameters of their effective epoch](bugs/scheduled-limits-ignored.md)
- [The scrubber read large entries at over 100 MiB a second](bugs/scrubber-counted-entries.md)
- [The scrubber restarted at position 0](bugs/scrubber-restarts-at-zero.md)
- [The SDKs did not ask a live node after silent ones](bugs/sdk-retries-silent-nodes.md)
- [Another chain erased a seal, and the witness of an unused key outlived its votes](bugs/seal-and-unused-witness-were-outdated.md)
- [A second plan deleted entries of the generation that it continued](bugs/second-plan-deletes-kept-entries.md)
- [`recover apply` reported success for a plan that it did not apply](bugs/second-plan-not-applied.md)
- [A second recovery hid everything since the first one's gap](bugs/second-recovery-hides-log.md)
- [A sender's second rotation overtook its first](bugs/second-rotation-overtook-first.md)
- [A second leader with a slow clock stopped chain time for its whole term](bugs/second-slow-leader-held-chain-time.md)
- [A second validator on one node looked healthy](bugs/second-validator-on-one-node.md)
- [Seed 3707: a leader skips a candidate that only it has penalized](bugs/seed-3707-penalized-candidate.md)
- [Seed 569 has a timeout under honest leaders](bugs/seed-569-disputed-handover.md)
- [A seed's dial restored a path that drops large packets](bugs/seed-dial-skipped-padding.md)
- [A malformed key file put its seed into the status](bugs/seed-in-parse-error.md)
- [A seed that once led to the node itself was never dialed again](bugs/seed-leads-to-own-node.md)
- [systemd could stop restarting a signer](bugs/service-start-limit.md)
- [Stores on shared hardware counted as further copies](bugs/shared-hardware-counted-as-copies.md)
- [Short pages delayed an audit, `receipt` and the TypeScript light client](bugs/short-pages-delay-audit-and-typescript.md)
- [A provider could delay the Rust light client with short pages](bugs/short-pages-delay-light-client.md)
- [A shorter takeover margin cost honest leaders their terms](bugs/short-takeover-margin.md)
- [Signatures were valid on every chain with the same name](bugs/signatures-valid-on-same-name.md)
- [A signer dropped a key that the pending set named](bugs/signer-dropped-pending-key.md)
- [A signer drops an older key that the pending set names](bugs/signer-drops-older-pending-key.md)
- [With slow DNS, a node never connected to its signer](bugs/signer-lookup-timed-out.md)
- [A node does not reach its signer if the first address of its name drops packets](bugs/signer-second-address-never-dialed.md)
- [A signer with a lost handoff refuses every epoch without naming the remedy](bugs/signer-with-lost-handoff.md)
- [Some commands abandoned the only current node after a short pause](bugs/silent-node-not-asked-again.md)
- [Simultaneous machine snapshots lost transfers](bugs/simultaneous-machine-snapshots.md)
- [An archive that needed more than a second never confirmed](bugs/slow-archive-never-confirmed.md)
- [One slow clock that the quorum needs stops handoffs and transfers](bugs/slow-clock-in-the-quorum.md)
- [A validator whose slow clock prevents its votes did not count as inactive](bugs/slow-clock-never-inactive.md)
- [A validator with a slow clock signs `Ready` during another's outage](bugs/slow-clock-ready-after-outage.md)
- [A validator with a slow clock refused every snapshot](bugs/slow-clock-refuses-snapshots.md)
- [The `Ready` of a validator with a slow clock stopped a healthy chain](bugs/slow-clock-signed-ready.md)
- [Each new epoch forgot the slow disk that the quorum needs](bugs/slow-disk-forgotten-at-a-handoff.md)
- [One slow disk in the quorum caused endless view changes](bugs/slow-disk-in-the-quorum.md)
- [A validator with a slow disk stays ready while it does not vote](bugs/slow-disk-nonvoter-stays-ready.md)
- [A disk that became slow was not reported while terms timed out](bugs/slow-disk-unreported-during-view-changes.md)
- [A slow leader kept its term](bugs/slow-leader-keeps-term.md)
- [A download on a slow link discarded its chunks](bugs/slow-link-discards-snapshot-chunks.md)
- [The relayer never reported a slow node's fork](bugs/slow-node-hid-fork.md)
- [`light-client` ignored a slow provider](bugs/slow-provider-not-compared.md)
- [A signer with a slow disk raised no alert](bugs/slow-signer-looked-healthy.md)
- [An intact node installed another fork's snapshot](bugs/snapshot-of-another-fork.md)
- [An installed snapshot satisfied the resume floor](bugs/snapshot-satisfied-resume-floor.md)
- [A node installed another fork's snapshot if no peer sent the linking page](bugs/snapshot-without-linking-page.md)
- [Snapshots filled the queue of a stalled journal](bugs/snapshots-fill-stalled-journal.md)
- [A stake change overtook one that waited for a barrier](bugs/stake-change-overtook-waiting-one.md)
- [Votes and joins expired behind stake changes that the ledger rejects](bugs/stake-changes-behind-rejections.md)
- [A leader that executed late reordered a new sender's stake changes](bugs/stake-changes-reordered-at-a-late-leader.md)
- [An interrupted upgrade left stale journal bounds](bugs/stale-journal-bounds.md)
- [A partitioned node served an ended set](bugs/stale-local-epoch.md)
- [A stalled snapshot download needed another claim of its source](bugs/stalled-download-not-resumed.md)
- [A node that waited for its signer had no API, no signal handler and no record of `--restored`](bugs/start-without-signer.md)
- [A start without snapshots truncated the last history segment](bugs/start-without-snapshots-truncated-history.md)
- [`status` and `wait` ignored `--genesis-hash`](bugs/status-ignores-genesis-hash.md)
- [Two tests of the status page needed 10% of the host's disk](bugs/status-page-test-needs-free-disk.md)
- [Two browser tests depended on how full the host's disk was](bugs/status-page-tests-depend-on-host.md)
- [A stopped chain's journal grew without limit](bugs/stopped-chain-journal-grows.md)
- [The `Ready` of a stopped joiner completed a late handoff](bugs/stopped-joiner-ready.md)
- [A stopped node hid a permanent refusal](bugs/stopped-node-hides-permanent-error.md)
- [The counter disabled working stores, and missed old copies](bugs/store-counter-misjudged-stores.md)
- [One response of an object store aborted every node that used it](bugs/store-response-aborts-node.md)
- [The stores' scrubber never returned to old subtrees](bugs/store-scrubber-never-wrapped.md)
- [A directory without hard links received no object](bugs/store-without-hard-links.md)
- [Stores on one disk, in memory, or in one bucket counted as two copies](bugs/stores-on-one-disk-counted-twice.md)
- [The limit of active submissions never shrank](bugs/submission-limit-never-shrinks.md)
- [Submissions skipped the chain check](bugs/submission-skips-chain-check.md)
- [`submit` let valid files expire beside a silent node](bugs/submit-expires-files-behind-silent-node.md)
- [`submit` printed fewer results than files, and named none](bugs/submit-results-without-names.md)
- [A successor that could not propose did not resign](bugs/successor-proposed-without-voting.md)
- [Key pruning and the key warning overlooked suspended validators](bugs/suspended-keys-were-overlooked.md)
- [The unread part of a file joined a withheld fork with the chain's entries](bugs/tail-joins-two-logs.md)
- [A killed key command left a plain copy of the seeds](bugs/temporary-key-file-survived.md)
- [An adversary that never led got an honest leader timed out](bugs/timeout-under-an-honest-leader.md)
- [`transfer` paid and exited with 1](bugs/transfer-exit-code.md)
- [A temporary 404 page disabled the TypeScript client's chain check](bugs/transient-404-disables-chain-check.md)
- [A transient read error discarded history](bugs/transient-read-error.md)
- [`trusted-hash` succeeds if only stale nodes answer](bugs/trusted-hash-from-only-stale-nodes.md)
- [`trusted-hash` printed the hash of an ended epoch](bugs/trusted-hash-from-stale-node.md)
- [`--trusted-hash` did not resume a stopped chain](bugs/trusted-hash-on-stopped-chain.md)
- [A fast clock at a trusted hash failed later handoffs](bugs/trusted-hash-with-fast-clock.md)
- [A true trusted hash failed verification beside a lagging provider](bugs/trusted-hash-with-lagging-provider.md)
- [TypeScript's `submitBatch` let valid transfers expire behind refused ones](bugs/typescript-batch-held-by-refusals.md)
- [The TypeScript client asked an unused node for its chain only once](bugs/typescript-chain-check-never-repeats.md)
- [The TypeScript client compared `genesisHash` only once](bugs/typescript-genesis-hash-checked-once.md)
- [TypeScript asked one node for the history](bugs/typescript-history-from-one-node.md)
- [TypeScript waited 300 s for an incomplete body](bugs/typescript-incomplete-body.md)
- [The TypeScript client missed a fork that had handed off](bugs/typescript-misses-fork-in-later-epoch.md)
- [One `not_found` blocked the TypeScript light client](bugs/typescript-not-found-blocks-updates.md)
- [One wrong URL stopped a TypeScript client with `genesisHash` for good](bugs/typescript-permanent-chain-mismatch.md)
- [The TypeScript client reported `pruned` while an archive was down](bugs/typescript-pruned-while-archive-is-down.md)
- [One refused heartbeat stream disabled a TypeScript request's failover](bugs/typescript-refused-heartbeats.md)
- [One rejected transaction stopped the TypeScript deposit loop](bugs/typescript-refuses-large-epoch.md)
- [TypeScript repeated a long catch-up on every node](bugs/typescript-repeats-catch-up.md)
- [Verified TypeScript results contained unauthenticated JSON](bugs/typescript-returns-forged-json-as-verified.md)
- [The TypeScript client rounded an integer in a log page](bugs/typescript-rounds-integer.md)
- [The TypeScript light client saved unverified signatures](bugs/typescript-saves-unverified-signatures.md)
- [TypeScript signed unparsable transactions and rounded amounts](bugs/typescript-signs-unparsable-transaction.md)
- [A partitioned node let the TypeScript light client's trust expire](bugs/typescript-update-from-partitioned-node.md)
- [The TypeScript light client waited 15 s for a paused node](bugs/typescript-waits-for-silent-node.md)
- [A pruning leaver was removable with entries that no archive had](bugs/unarchived-entries-reported-removable.md)
- [The Rust light client counted a provider as compared that it had not asked for the page](bugs/unasked-provider-counted-as-compared.md)
- [A second handover caused complaints about an honest successor](bugs/uncertified-handover-blames-successor.md)
- [A proposal's routing could crash a gateway](bugs/unchecked-routing-at-a-gateway.md)
- [`submissions_spread_over_all_nodes` failed on a busy machine](bugs/uneven-submissions-in-a-stalled-test.md)
- [One fee put thousands of transfers into blocks](bugs/unfunded-transfers-in-blocks.md)
- [`unknown_account` for a funded sender](bugs/unknown-account-without-barrier.md)
- [Validators that stopped the chain were not listed](bugs/unlisted-on-stopped-chain.md)
- [A provider without a consistency proof counted as compared](bugs/unproven-provider-counted-as-compared.md)
- [`unpublished_entry_count` omitted what the node could not publish](bugs/unpublishable-entries-counted-as-published.md)
- [`recover apply` accepted entries that no report had read](bugs/unread-entries-were-no-possible-loss.md)
- [Unread OPTIONS responses were outside the memory budget](bugs/unread-preflight-responses.md)
- [An unreadable first page caused a crash loop](bugs/unreadable-first-page.md)
- [An unreadable group was pruned](bugs/unreadable-group-is-pruned.md)
- [An object that a server could not read was never repaired](bugs/unreadable-object-taken-for-outage.md)
- [One unreadable sector discarded the open segment](bugs/unreadable-open-segment.md)
- [The key-value example acknowledged a put that it reported as absent](bugs/unreadable-put.md)
- [One unreadable sector caused a crash loop](bugs/unreadable-sector.md)
- [A light client returned an unsigned handoff as verified](bugs/unsigned-handoff-returned.md)
- [An unstaked peer's height hid a stopped chain](bugs/unstaked-height-hid-stop.md)
- [Failures and leads without a reproduction](bugs/untraced-failures.md)
- [Running nodes never noticed a damaged base, and a planned restart lost the state](bugs/unverified-snapshots-lost-the-state.md)
- [`?wait=false` from an unknown sender waited for the commit timeout](bugs/unwaited-admission-took-ten-seconds.md)
- [Without a quorum, a `?wait=false` batch waits for two read barriers](bugs/unwaited-batch-takes-two-barriers.md)
- [An older release's full disk could not be pruned](bugs/upgrade-on-full-disk.md)
- [The upgrade test ignored a precondition](bugs/upgrade-test-ignored-precondition.md)
- [An upstream held an observer at half speed](bugs/upstream-at-half-speed.md)
- [The SDKs trusted an unidentified node, and a URL that had moved to another chain](bugs/url-moves-to-another-chain.md)
- [Valid timing parameters break reads, restarts, the stop report and recovery](bugs/valid-parameters-break-operation.md)
- [A restarted validator filled its own link with block fetches](bugs/validator-fetches-fill-link.md)
- [One validator's false height hid a stopped chain](bugs/validator-height-hides-stop.md)
- [Validators' subscriptions kept observers out](bugs/validators-displace-subscribers.md)
- [`verify` exited with 0 for a rejected application transaction](bugs/verify-accepted-rejected-write.md)
- [`verify-balance` stopped waiting for a checkpoint if one node was down](bugs/verify-balance-fails-with-one-stopped-node.md)
- [`verify` forgot a conflict](bugs/verify-forgets-conflict.md)
- [`verify --state` ignored a recorded conflict](bugs/verify-ignores-evidence.md)
- [`verify` accepted two entries at one position although the file proved a recovery](bugs/verify-ignores-proved-recovery.md)
- [`verify` rejected an ancestor's trusted hash](bugs/verify-rejects-ancestor-hash.md)
- [The udev rule for a restored VM never fired](bugs/vm-generation-rule-never-fired.md)
- [Going back to 0.6.0 after installing the VM service stopped the chain](bugs/vm-service-prevents-going-back.md)
- [`wait` succeeded while its node was down](bugs/wait-answered-by-another-node.md)
- [A displacer withdrew, and the set lost both members](bugs/withdrawal-after-displacement.md)
- [A withheld consistency proof hid a fork](bugs/withheld-consistency-proof.md)
- [A leader that withheld proposals delayed transfers](bugs/withheld-proposals-delay-transfers.md)
- [Withheld entries before a gap failed every look-up of an absent id](bugs/withheld-range-fails-lookups.md)
- [A busy node refused long polls that a commit has woken](bugs/woken-long-polls-refused.md)
- [A failed write was reported as invalid input](bugs/write-failure-exit-code.md)
- [One start with an outdated key file made an intact disk count as lost](bugs/wrong-key-file-erased-coverage.md)
