# A restarted archive forgot its damaged entries

**Symptom.** A model tester restarted an archive that had found a damaged group. It confirmed the group, and the validators
pruned the last intact copies of 64 entries.

**Cause.** The damaged groups were known only in memory.

**Fix.** `history/damage` lists the segments with damage, and a start verifies them again. An archive also reads entries
before it confirms them, which covers a failed write of that file.

**Cost.** A start reads each segment that is known to be damaged.

**Tests.** `known_damage_is_still_a_gap_after_a_power_loss`.
