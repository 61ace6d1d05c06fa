# A displaced node never retires

**Symptom.** A model tester let an absent joiner name the smallest member's address and displace it. That node claimed the joiner's account and never retired.

**Cause.** The fix that identifies a node's validator by its address keeps that address when one transaction both displaces the validator and copies it. That fix stays, since a false retirement is worse.

**State.** The bug is open, and has no test yet.
