# The HTTP layer refused senders for which the queue had room

Model testers found two needless refusals. Batches with 1,000 copies of one unfunded transaction made a node refuse 90% of other clients'
batches, because each copy past the 64th counted as a refusal by a full queue. And under overload, 44 to 60 of 112 senders with nothing pending
got 429, because batches that the payload actor had yet to refuse counted against `max_pending_transactions`.

Only the payload actor now applies that limit. Transactions that await its decision have a separate limit of 32,768, and excess copies pause nobody.

The tests are `only_refusals_pause_the_intake_and_for_a_bounded_time` and `abandoned_submissions_count_until_they_are_decided`.
