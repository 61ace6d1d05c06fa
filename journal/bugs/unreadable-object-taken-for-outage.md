# An object that a server could not read was never repaired

**Found by** a model tester, who flipped a bit in a file on MinIO's disk.

**Symptom.** MinIO responded with 503 for that object. The node showed an error for 2 s in each pass, which no alert reports, and the loss of the other bucket lost the entries.

**Cause.** Only a missing or altered object was damage. Any other failure was an outage, and the scrubber had advanced its cursor before it. The same held for `EIO` in a directory, and for the 403 of an archival storage class.

**Fix.** A read that fails twice, while the store serves `identity` after each failure, is damage. That applies to subtrees, indexes, epochs and snapshots. A client's failed read has the scrubber check the subtree. The cursor stays where a repair fails, so the error lasts. `recover report` downloads the oldest subtree first, and counts no unverified subtree of a store that fails to read one.

**Tests.** `an_object_that_a_working_server_cannot_read_is_written_again`, `a_failed_read_of_a_client_starts_the_repair_and_its_failure_is_reported`, `an_outage_is_no_damage`, `an_inventory_counts_no_listed_subtree_of_a_store_that_cannot_read_its_oldest`.

**Cost.** A server that throttles two reads of one object gets a needless upload of the same bytes.

**Related leads.** One transient error no longer ends a store's part in a snapshot download. One in a listing still removes the store from `recover report`, which names the error and overstates the loss, so it loses nothing. A node with a `read_only` store cannot leave a repair request. It keeps its entries and reports `damaged_positions`, so that loses nothing either.

Two leads about the client were true and lose nothing, so the manual now states them. `SSL_CERT_FILE` replaces the system's roots, and the status shows the resulting error. The client follows the proxy variables, which a node behind an egress proxy needs.

One lead is open. A subtree that nobody has ever published keeps `HandoffStoreDamaged` on and leaves a repair request, and nodes list only the first 1,000 requests. A later request then waits for the scrubber of a node that holds the entries, while the alert stays on.
