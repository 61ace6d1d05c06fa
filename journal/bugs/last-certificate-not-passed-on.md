# The certificate of an epoch's last block was not passed on

The replica starts an execution before it polls consensus. So a node that received the last commit certificate in a message finished the epoch first, and
its poll then returned without passing that certificate on. A node that formed the certificate itself passed it on in the same poll, which hid the bug.

It appeared once the leader got only [a sample of the sums](../decisions/routes-of-a-block.md), and so always received its certificates. The joiners, which it serves,
then waited up to 2.6 s for the boundary. All four simulated reference runs showed it, with handoff p99s of 875 to 1,353 ms.

A finished instance now still passes on its new certificates. `a_collector_passes_on_the_last_certificate_after_it_has_finished_the_epoch` shows it.
