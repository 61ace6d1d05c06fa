# An account page could repeat an entry

**Symptom.** A model tester found by reading the code that an entry is listed twice if its sender and its recipient have the
same 64-bit index key. Another found such a pair in six minutes. An earlier balance was then wrong, and the request for the
recipient's aborted the node, since it undid the transfer twice. That tester's script passes with the fix.

**Cause.** The index then has two equal records, and the query read both.

**Fix.** The query removes repeated positions.

**Cost.** There is none.

**Tests.** `an_entry_whose_accounts_have_one_key_is_listed_once`, which plants the two records instead of searching for a
collision.
