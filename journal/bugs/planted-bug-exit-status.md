# The planted-bug check failed although it had found every bug

**Found by** a local CI run, in which `crates/simulator/planted_bugs/run.sh` exited with 127 and `wait: pid 4955 is not a child of this shell`.

**Cause.** The script asked for each search's exit status minutes after that search had ended. Its polling loop starts thousands of children meanwhile, and Bash drops a saved
status when a new child reuses the process id. The host had 32,768 ids. That cause is inferred from the message, and the failure was not repeated.

**Fix.** A successful search deletes its program. The script waits for all children, and fails if a program remains.

**Test.** CI runs the script.
