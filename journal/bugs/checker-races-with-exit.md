# The promise checker fails when a killed node is reaped

**Symptom.** An upgrade test from 0.3.0 ended with `FileNotFoundError` in `read_thread_states`.

**Cause.** The checker lists `/proc/PID/task` to see that a killed node has stopped. It allowed a thread's file to vanish, but not the directory.

**Fix.** A directory that vanishes during the listing means that no thread is left.

**Test.** None of its own: the race lies between two system calls inside `Path.glob`. Every checker run that kills a node executes this code.
