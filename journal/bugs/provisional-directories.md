# Open: two faults of provisional directories

A model tester attacked [the rule for a directory with a new identity](../decisions/what-counts-as-a-copy.md). Both have an expected-failure script in `known_bugs/stores/`, and neither fix has been tried.

| Effect | Cause | Next |
| --- | --- | --- |
| `wait --disk-removable` succeeded although the only other copy was a file server's bare export | `Stores::list_reports` lets any store without a marker confirm a provisional one, also one on the data disk | Let only a store that counts as a copy confirm |
| A node with a full disk never pruned into a replacement directory, and could not start. Release 0.6.0 could | The marker does not fit, so there is no file whose deletion establishes the store. The log omits the reason | Keep the marker where a full disk has space for it, and log the reason |

The second is a regression. The rule stays, because without it nodes pruned into unmounted stores.
