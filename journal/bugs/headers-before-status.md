# Headers were older than the awaited commit

Model testers waited for position P, and in up to 4% of the responses `handoff-log-size` was P.

The replica gave a block to the archive, which wakes such requests, before it published the status from which the headers come. It now
publishes the status first, also for a snapshot. Afterwards, none of 25,832 responses had such a header.

The simulator checks this order for every block of every run.
