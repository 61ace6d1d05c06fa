# The checker restarted a node whose directory was still locked

**Symptom.** One run of the stage `upgrade:0.4.0:switch` failed, because a joiner exited with "the data directory is locked by another process" and never recovered.
The checker had killed it within about 50 ms of a snapshot's write, seen no thread in `/proc`, and started it again.

**Cause.** This is inferred. The killed process was the only one with that directory, so its lock outlasted the checker's test for its exit. A listing of `/proc/PID/task` can end early at a thread that exits.
A small program with 16 or 40 threads did not reproduce that in 827 kills.

**Fix.** My first fix waited on a process descriptor, which assumes that cause. The checker now waits for what a restart needs, which is the lock itself. No limit or check changed.
A supervisor such as systemd waits for its child, and was not seen to have this race.
