# A gap in the relayer's events hid a fork

**Symptom.** A model suspected it from the code. If the first lost handoff was mined during an RPC outage of more than `--monitored-blocks`, while a node
already lagged, the relayer never reported it.

**Cause.** It searched older blocks only if the node shared none of the known handoffs.

**Fix.** It also searches if the handoff after the last shared one is unknown. Each such search has its own cursor, so a node of another chain does not delay
it.

**Cost and limits.** A step may search one older window for each node instead of one in total.

**Test.** "a fork point in blocks that passed during an RPC outage is found" in `contracts/test/relayer-faults.e2e.ts`.
