# The promise checker at 150 validators

Both runs used the full-size command of the [checker's README](../../checker/README.md), with seed 1, on 32 cores.

| Commit | Data | Handoffs | Requests | Result |
| --- | --- | --- | --- | --- |
| `303c77d` | On a disk | 16 | 52,723 | 150 `FAULT` and 5 `P5` violations |
| `7ec4d5b` | On tmpfs | 16 | 50,242 | No violation |

In the first run, the paused nodes resumed 0.4 s before the end of `isolate`, and the five reads succeeded after that. The nodes logged a SIGHUP at that instant. The kernel sends SIGHUP
and SIGCONT to a process group with stopped members once it is orphaned, and the shell that had started the checker in the background did not wait for it. The second run used `setsid`.
