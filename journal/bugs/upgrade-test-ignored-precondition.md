# The upgrade test ignored a precondition

**Found by** CI, in `upgrade:0.4.0:switch`. Six nodes exited with `was not converted: owner_change`, so the next handoff never came.

**Cause.** The workload had lowered a joiner's stake before its first epoch. On 0.4.0, that state cannot be told from a pending change of owner, so
[the start refuses it](../decisions/upgrade-check.md), as it should. The checker installed the new program without the operator's `handoff upgrade check`.
The documented precondition named only a joiner that has left.

**Fix.** After each kill, the checker runs that command on every node. If one reports `owner_change`, the old program restarts and the attempt is repeated, like one that
missed its point. Any other refusal still fails the run. The operator's page now names the lowered stake.

**Test.** On the failed run's directories, the check returns true for the nodes that refused, and false for those that were converted.

**Open.** A second model noted that the program under test decides the repetition, for any old release. So an occasional false `owner_change` would go unnoticed.
