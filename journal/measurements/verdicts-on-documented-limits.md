# Verdicts on eight documented limits of 0.6.0, and on some leads

A model read the code behind each, and asked whether it is a bug, and whether a fix is possible. Only what names a test was run.

## Lost entries stay valid in a contract

**Unavoidable until a call brings evidence.** A contract's result is a function of the calls that it has received and of the time. Take two runs with the same calls. In one the operators have discarded a stored checkpoint's entries, and in
the other they have not. The contract must accept a claim of those entries in the second, so it accepts it in the first. Only a further call or the end of its trust can separate the runs. Anyone can make that call, and the relayer does.
A delay before claims would shorten the exposure, but a recovery can follow after any delay.

The proof does not cover one choice. A recovered chain's first handoff is evidence too, but the contract [ignores its log](../decisions/contract-log-consistency.md#handoff-statements) to stay within its gas limit. Whoever has that handoff can
report the conflict instead.

The contract of 0.5.0 is deployed bytecode, which no release can change. It refuses a transfer that paid an account fee, and those leaves are in the log. The remedy is to replace the contract.

## A fresh receipt cannot be linked once its entry is pruned everywhere

**Open.** The link needs up to 16 hashes of entries that followed the receipt's checkpoint. The receipt cannot have them, since they did not exist, so somebody must keep them. Any archive or object store does, so the limit affects only a
network that keeps no copy of its log. The result is the error `pruned`, and never a wrong answer. A fix needs a new file with those hashes for each checkpoint, [about 16 GB a year](../decisions/receipt-links.md), and a way to copy it to
new nodes.

## Exceptions to the timing of stake changes

- **A suspension: refuted.** The promise is about accepted changes, and a freeze suspends no validator that has one for the next epoch (`an_accepted_change_takes_effect_before_the_suspension`).
- **A dropped member's changes: unavoidable, if the handoff is to complete.** Let an accepted join give a member 1/3 of the frozen stake, and let that member stop for good. A set with it can never commit. So either the next epoch never
  starts, or its set lacks an accepted change. The chain waits, until a logged transaction of that member's owner or a vote chooses the second. Deferring the change instead of voiding it would miss its epoch too, and stop the next handoff.
- **Replacements start one epoch early: open.** After a vote drops every member, the next epoch needs some other set, so some exception is unavoidable. But no proof excludes the unchanged current set in place of the replacements. That needs
  a protocol version, and fails if those validators have lost or rotated their keys. Nothing is lost, and the vote requests it.

## A change of owner that is pending on 0.4.0

**Unavoidable.** All nodes must compute one migrated state, also those that have pruned the log or started from a snapshot. So the migration is a function of the state. Release 0.4.0 has one state for two histories in which different keys
must vote (`release_0_4_0_has_one_state_for_histories_with_different_owners`), so any such function is wrong for one. A start therefore refuses, and only `--allow-pending-owner-change` overrides that. The refusal of a joiner that left
before its first epoch is the same ambiguity, and costs one epoch on the old release.

## The all-zero account as a recipient

**Fixed in TypeScript, and refuted for the ledger.** 64 zeros are a common placeholder in text, and TypeScript takes text. It now requires the checksummed form, as `transfer` and `pay` do ("a transfer to the all-zero account needs its
checksummed form"). A program that destroys amounts must pass that form.

The ledger executes what was signed. Nobody can spend from almost any 32 bytes, so refusing one value would protect little, and would end the intended way to destroy an amount. Rust's `Action` takes an `AccountId` and no text, and
`AccountId::default()` is still accepted there.

## `signer promote` exits with 4 although the lease has moved

**Refuted as a wrong answer.** Code 4 means that nothing responded, and asks for a retry. It does not claim that the request had no effect, and no code could: a signer that dies just before it acts and one that dies just after look the same to
the command. The retry is right, since promoting the holder succeeds and changes nothing. The manual now says to repeat the command, and `a_standby_takes_over_on_command_and_when_the_active_node_is_killed_or_paused` does.

## Three diagnostics

- **`HandoffFewPeers` with one scraped node: refuted for a validator.** `handoff_peers` counts the validators that the node reaches. It lists each other one as missing, so `HandoffValidatorMissing` fires, and after 1 minute instead of 5.
  An observer omits those that its peers reach, so one that is scraped alone has no alert for few peers. It is not ready once that affects its reads.
- **A standby at the registered address reports its validator as missing: open.** The address then does not lead to the voting node, which the manual's set-up excludes, so a warning is right but its text is not. A fix takes the lease's holder from
  the signer into the diagnosis, and warns about the address instead.
- **A firewall that blocks only other machines: open.** A node cannot test that path itself, since its own dial does not take it. A fix needs a message in which peers report their failed dials. Observers and `validator check` show the fault.

## Programs of 0.5.0 on later chains

**Not fixable in a later release.** Their `audit` fails at a recovered chain's first handoff, and their verifiers cannot decode an account fee. Those programs are released, and the handoffs and leaves are signed or in the log, so
neither side can change. They fail with an error, and accept nothing false. The remedy is the upgrade of those programs.

## Leads

| Lead | Verdict |
| --- | --- |
| A size past the end of the log gets a retryable error | [Fixed](../bugs/proof-past-the-end-was-retryable.md) |
| The state keys `.` and `..` | [A clear error](../bugs/dot-keys-reached-another-route.md) |
| `verify-balance` with another chain's log size | [Fixed](../bugs/balance-checkpoint-from-another-chain.md) |
| The exchanges' procedure skipped the withdrawals if the cursor preceded the loss | The manual was wrong, since `submit` closes withdrawals above the cursor. It now keeps that step |
| A pending unbound signature is kept when its id is submitted with a bound one | No wrong answer, by reading. The eviction gives the retryable `commit_timeout`, and the repeated bound submission is then admitted. `pending` is not final |
| `pay` refuses a half-paid journal after a relaunch | Open. The refusal pays nothing twice, but the operator must write the remaining rows to a new file |
| Repeating a journal after a loss also pays the `unpaid` rows that were moved to another file | The manual forbade that repetition and required it. It no longer lets `unpaid` rows move. A row whose rejection was lost is still paid again, which the manual says |
