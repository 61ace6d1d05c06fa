# Paying a CSV file exactly once

## Problem

A payout needed one `handoff transfer` for each row. Each decrypted the key, so 100,000 payments would have taken 50 hours, and the script had to store each signed
file before it submitted it. `handoff pay` must pay each row once across kills, expiry, a recovery with a loss, identical rows, a torn journal and concurrent runs.

A transaction's id covers its expiry, so signing a row again after an expiry makes a second payment unless the first can no longer commit.

## Options

Only the second was built.

**A write-ahead log of attempts.** The command syncs the nonce and the expiry of each batch before it sends it, resubmits those after a restart, and signs a replacement after `expired`.
It is the procedure of the exchange guide, and it has three weaknesses.

- Every record is needed for safety. A journal that is restored from a backup, copied to a second machine or truncated pays again.
- A node that remains on a discarded history answers a resubmission with its lost position, without a read barrier. Submissions would need the generation header.
- After a recovery, each row's earlier attempts must be checked again in order, because their `expired` was about another history.

**Transactions that depend only on chain time.** The journal fixes a random first nonce and a start time. A row then has one transaction for each period of 60 s, which expires at the period's end.
A round reads chain time after a barrier, reads the sender's entries up to that state, and submits the missing rows for that period. Results come only from those entries.

Only the first line is then needed for safety, and there is one `fsync` before the first payment instead of one for each batch. The lock only protects the appended records.
A recovery is the ordinary rewind of a cursor. The local clock plays no part.

The costs are that the command reads back its own entries, that it needs the log from its cursor, and that the transactions in flight at the end of a period expire and are signed again.

The argument assumes that chain time does not go back across a period's end. After a recovery, the first block has the validators' present time, so that needs a clock fault
on the lost history, and also somebody who replays the lost transactions.

100,000 payments with an encrypted key took [4.5 to 11.4 s](client-throughput.md#results) on a busy machine.

## Smaller choices

- The journal stores the rows and not their hash. An error can then name the edited line, and a user who has overwritten the file can restore it. Appended rows are refused,
  because next month's file may begin with the same rows, which would be skipped.
- An empty journal is refused, since it may be a truncated one.
- The CSV parser is 25 lines of our own. The `csv` crate accepts an unclosed quote and text after a closing one, and here a guess could pay a wrong amount.
  The header is required, since `ACCOUNT,1,000` would otherwise pay 1 with the reference `000`.
- Results are JSON lines. CSV would have to alter a reference that begins with `=`, or let a spreadsheet run it.
