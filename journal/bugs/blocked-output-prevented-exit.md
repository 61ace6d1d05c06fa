# Blocked output kept a node from exiting

A model tester found this. With a full pipe as standard error, a node whose journal had failed stayed ready. With a full log queue, SIGTERM
did not end a node.

**Cause.** The main thread wrote the error message, and the log library's notice of a full queue, without a timeout.

**Fix.** Those writes run on another thread, for at most 5 s each, and a panic aborts after 5 s. The message is lost if the output stays
blocked. A node is not ready from its first fatal error.

**Test.** `a_failed_node_exits_although_its_standard_error_is_blocked` shows it.
