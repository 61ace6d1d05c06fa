# A new tester follows the operators' procedures

The tester is a model that wrote none of the code. It read the code behind each promise, and then followed the manual with the release build of `2c37040b`.

**Setup.** Two chains on loopback, made as in `launch.md`, with epochs of 6 s, a fee of 3 and an unbonding period of 4 or 5 minutes. One had seven validators and `max_inactive_epochs = 3`. The other had six, and
began with the upgrade base `0a364a3b`. One client sent about three transfers a second to each. The machine's 32 cores had a load average of 150 to 600 from other work. Each time below is one sample.

| Procedure | Faults and variations | Result |
| --- | --- | --- |
| Suspension | A killed node, a paused one, an outdated program, and a killed remote signer | Each validator was suspended, and kept its stake |
| | A decrease and a rotation in the epoch whose freeze would suspend | Both took effect, and the next freeze suspended the validator |
| | All five remaining validators killed and restarted | The suspended set was unchanged |
| Resumption | The node is down. The stake is above a third. The node is killed right after the command | Exit code 4. `too_much_unproven_stake`. It became a validator in the printed epoch |
| | An outdated node | The command succeeded, since the node responds. The validator was suspended again, and resumed after its upgrade |
| Leaving while suspended | After a decrease | Both amounts returned, the balance was exact, the node retired, and the profile ended |
| Operator key | Nine owner-only commands, and an operator's transfer that was written by hand | The command line refused them, and the API refused the transfer |
| | Revocation and replacement, also after the operator had used up its free entries | The emergency votes ended, the other vote stayed, and the owner paid nothing |
| | `drop` with one validator killed and one paused, and one key for two validators. `freeze-now` with one paused | Both passed. The emergency handoff took 454 ms from the first vote |
| Metadata | HTML, quotes, backslashes, templates and CJK text | It stayed text in the status, in Chromium's DOM, in the metrics and in both log formats. The late handoff named both contacts |
| | A newline, ESC, U+0085, U+2028, U+202E, invalid UTF-8 and 66 bytes | Each was refused |
| External signer (OpenSSL) | As a payer, an operator and an owner. A truncated signature and an edited file. `submit` interrupted at a paused node, and repeated twice | The bad files were refused, and the transfer committed once |
| Standby, while the quorum needed its validator | `promote`. The active node killed. The active node paused. A killed `promote` | The next transfer took 215, 312, 1,653 and 61 ms. The signer listed one active node after each |
| | The active node killed during a resumption, and paused during a rotation | The other node was the validator in the effective epoch, and the quorum then committed with its vote |
| Upgrade | One node at a time, one of them back and forth, two by SIGKILL. The signer came after its node | Version 6 began only after the signer's upgrade. The vote for `max_inactive_epochs`, an operator key, a suspension and a resumption then worked |
| | A node killed for 1 s at the stage `confirmed`, while the sixth was outdated | A third of the stake was missing, so the chain stopped for 5 s, and then resumed by itself |

**Check of the responses.** All 4,232 acknowledged transfers had their position on each of the 12 nodes that were queried at the end. The recipients' balances equaled those counts, and balances, stakes and unbondings summed to the
supply. Another 23 commands exited with 4, because both of the client's nodes were down. `handoff audit` verified 145 and 159 epochs.

**Bugs, all fixed.**

- [`keys prune` deleted a suspended validator's registered key, and its rotation to foreign keys raised no warning](../bugs/suspended-keys-were-overlooked.md).
- The text of `governance show` listed the open proposals' voters without the proposals, and the epochs of scheduled parameters without their values, because a text table omits objects. It now prints both as JSON.

**Where the manual misled.** It asked for `upgrade check` on a signer, where that command fails. It omitted a standby's trusted hash, and exit code 6 for an action of an inactive version. It
promised a missing validator's contact in the log, which has it only with a warning.

**Not tested.** A DNS name with two addresses, separate machines, a hardware signer, and the delivery of alerts.
