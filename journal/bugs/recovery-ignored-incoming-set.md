# A recovery ignored the incoming set after its key had committed

A model tester recovered a chain between the transcript's commit and the switch, without a quorum of the incoming set. The chain switched and stopped again.

The plan required that quorum only once the switch was certified, although nothing prevents the switch after the transcript. A report now says whether the
transcript has committed, and the plan then requires the quorum, also if the transcript is among its own blocks.

`a_committed_key_requires_a_quorum_of_the_incoming_set` in `handoff-recovery` shows it.
