# Four ways in which `pay` did not finish a file

Model testers showed each on processes. Their scripts pass after these fixes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| With an exact balance, no row of 2,500 was paid | Each round looked up every recipient, which outlasted its period | The run remembers the accounts that exist, until a recovery. One look-up and 16 s now suffice | `a_recipient_is_looked_up_once_and_a_rate_limit_only_delays_that` |
| Behind the shipped proxy, 3,000 recipients always failed | One `overloaded` ended all look-ups | A look-up is repeated for up to 90 s | The same |
| A fee increase during the run left rejected rows | The balance was checked with the present fee | The check uses the highest scheduled fees, since a handoff can come at any time | `the_balance_must_cover_a_scheduled_fee_increase` |
| After a second recovery, pruning nodes could not serve the cursor | A generation that is no ancestor resumes from position 0 | The cursor advances to the journal's start, as far as the present log shares that history | `a_rewound_journal_reads_no_entry_from_before_its_start` |

**Cost.** While an increase is scheduled, a balance that covers only the present fee is refused.

## A repeated run never finished its look-ups

A model tester killed `pay` with 20,000 existing recipients and an exact balance, behind the shipped proxy. Each repetition exited with 6 after 100 s, and paid nothing.

**Cause.** The first run looks the recipients up before its stall timeout starts, but a repetition does so in its first round. That round then signed with the expiry from before the look-up, and the timeout ended the run.

**Fix.** A round that has found a recipient counts as progress, and ends without a signature. The next round has a present state, and needs no look-up. Each recipient is found once, so the run still ends.

**Test.** `a_repeated_run_signs_in_no_period_that_ended_during_its_lookup`. The timeout takes 90 s, so only the tester's script has checked that part.

**Limit, from reading.** If the balance is too low and the look-up of the new recipients alone takes 90 s, a repeated run exits with 6 instead of 5.
