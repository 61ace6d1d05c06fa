# Partial messages on duplicate connections counted against no limit

A model tester opened second connections for 16 unstaked identities and sent unfinished messages on them. The node grew to 2.3 GiB.

The loser of a tie-break is read for one more heartbeat interval, but only winners were passed to `limit_buffers`. Now both are, and the
same run peaks at 437 MiB. `partial_messages_of_a_duplicate_connection_count_against_the_buffer_limit` shows it.
