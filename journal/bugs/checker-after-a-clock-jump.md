# The promise checker failed after a pause of its virtual machine

**Found by** two upgrade stages of one CI run, which both reported `LIVENESS: transactions without a final status`.

**Cause.** The virtual machine was paused for 21.4 s. Its system clock jumped, and its monotonic and boot clocks did not. Every node logged `clock_fault` and kept its
[network time](../decisions/network-time.md), as it must, since a wrong time source looks the same. The checker signs a tenth of its transfers with `max_expiry_ms` minus 2 s from the system clock.
These were now 19 s too far ahead of the chain's time, and got `expiry_too_far`, which is the documented response and is not final. Every other transaction was resolved.

**Fix.** The checker was wrong. Its clock now follows the monotonic clock from its start, and never lags a timestamp of the chain. Without a jump, the expiries are as before,
so a chain whose time lags for no reason still fails the check.

**Rejected.** Resending until the chain's time catches up fails after any pause above the checker's timeout. Expiries from the chain's time alone would hide a lagging chain.
