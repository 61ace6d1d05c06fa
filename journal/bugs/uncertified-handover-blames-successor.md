# A second handover caused complaints about an honest successor

**Found by** a model in [a review](../measurements/minority-review.md), and reproduced in the simulator by another. A leader showed one validator an improper or an early handover, and
everyone else a proper one. That validator then complained about the successor. With the complaints of 30% of the stake, that ends an honest leader's term.

**Cause.** The validator had begun the next term with the first handover. The certificate of the other began the same term, so the dispute and the expired deadlines remained.

**Fix.** If the certificate that begins the followed term is not known to extend the followed handover, the node discards its judgement of that handover and starts the term again.

A leader cannot escape a dispute that way. The prepared blocks of a term lie on one chain, so the honest signers of the highest, who hold more than 1/3 of the stake, know its handover.
A leader can still hide its handover from the successor, which is then silent and costs one view change.

**Tests.** The two that end in `without_a_certificate_causes_no_complaint_about_the_successor` in `crates/simulator/tests/scenarios/stalling_leaders.rs`.
