# `verify-balance` took its minimum position from a node of another chain

**Found by** a model tester, by reading. While no checkpoint covered the present state, `verify-balance` and `verify-state` asked the first node for its log size, whatever its chain. The tester expected a wait for a position that does not
exist. A shorter log is worse: it selects a checkpoint from before the request, so the command proves an outdated balance.

**Fix.** That node's status must have the trusted chain id. A trusted state has no genesis hash, so two chains from before 0.5.0 with one name still need `--genesis-hash`.

**Cost.** One more request in each retry, every 250 ms.

**Test.** `verify_balance_ignores_the_log_size_of_another_chain`.
