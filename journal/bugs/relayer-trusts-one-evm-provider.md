# One lying EVM provider raised a conflict, or ended the relayer

A model tester showed both with a proxy in front of one of two providers.

**A false `conflict`.** The provider invented the stored checkpoint and the success of the report's simulation. The relayer now simulates the report at its other providers too, and logs
`disputed_conflict` if one refuses it. It cannot tell which of two providers lies, so it still sends the report, and without waiting for them.

**A false halt.** The relayer exits once every provider shows a halt or has stalled, and a provider without a new block counted as stalled. On a network without empty blocks, that was the honest one.
A worker whose steps succeed now has the whole timeout from the other's error on, and sends a call without effect after half of it. Only a provider that has really stopped shows no block then.

**Cost.** While a provider lies on such a network, one cheap transaction every 15 s or poll interval. With a stopped provider, the exit after a real halt takes the whole timeout.

**Tests.** "a conflict that one provider invents is logged as disputed" and "one provider's false halt does not end the relayer on an idle network".
