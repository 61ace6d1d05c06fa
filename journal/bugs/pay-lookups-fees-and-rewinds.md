# Four ways in which `pay` did not finish a file

Model testers showed each on processes. Their scripts pass after these fixes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| With an exact balance, no row of 2,500 was paid | Each round looked up every recipient, which outlasted its period | The run remembers the accounts that exist, until a recovery. One look-up and 16 s now suffice | `a_recipient_is_looked_up_once_and_a_rate_limit_only_delays_that` |
| Behind the shipped proxy, 3,000 recipients always failed | One `overloaded` ended all look-ups | A look-up is repeated for up to 90 s | The same |
| A fee increase during the run left rejected rows | The balance was checked with the present fee | The check uses the highest scheduled fees, since a handoff can come at any time | `the_balance_must_cover_a_scheduled_fee_increase` |
| After a second recovery, pruning nodes could not serve the cursor | A generation that is no ancestor resumes from position 0 | The cursor advances to the journal's start, as far as the present log shares that history | `a_rewound_journal_reads_no_entry_from_before_its_start` |

**Cost.** While an increase is scheduled, a balance that covers only the present fee is refused.
