# A resubmission inherited an earlier refusal

A model tester submitted a transfer, credited its sender, and submitted it again. The second request got `unknown_account`.

Requests for one id shared one resolution, whose barrier was older than the second request. Each submission now reaches the payload actor,
gets its own decision under a sequence number, and shares a resolution only once it is admitted. A resubmission costs that actor one more check.

The tests are `an_unknown_sender_is_judged_only_after_a_barrier_commits` and `a_resubmission_does_not_share_an_earlier_refusal`.
