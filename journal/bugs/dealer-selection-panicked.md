# A peer that connected during the selection of dealers stopped the node

**Found by** a model that read the code. A test then reproduced it.

**Cause.** In a set that is large enough for relays, `Session::select_first_dealers` asks the transport twice which dealers are reachable. If enough of them connected
in between, the missing stake was negative, and the subtraction panicked.

**Fix.** The subtraction saturates.

**Test.** `peers_that_connect_during_the_selection_of_dealers_cause_no_panic` in `crates/dkg/tests/protocol/relays.rs`.
