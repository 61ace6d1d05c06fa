# systemd could stop restarting a signer

A model tester suspected this from reading `deploy/handoff-signer.service`. It was not reproduced, and no test runs systemd.

**Cause.** With `RestartSec=1`, a signer that fails at once, as before its address exists, reaches the default limit of five starts in 10 s.

**Fix.** Both units set `StartLimitIntervalSec=0`. Exit codes 2 and 3 still prevent a restart.
