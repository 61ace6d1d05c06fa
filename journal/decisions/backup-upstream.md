# Two upstreams for nodes outside the set

**Problem.** Observers, joiners and leavers serve clients. When the one validator to which such a node subscribed paused, its transfers took [400 to 700 ms longer](failure-path.md#the-second-trace).
In a simulated reference run, a leaver that chose a paused upstream at the switch took 1.3 to 2.6 s, and a joiner that dropped its upstream at the freeze took 630 to 880 ms. Two such nodes have more than 1% of the transfers.

**Decision.** A node has a primary and a backup, and executes the copy that arrives first. The second copy costs no signature check, since its blocks are at or below the head.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which one has failed | The one whose newest page is a timeout behind the head. Both are replaced if the verified head itself falls behind | Only the pages' timestamps, which a faulty upstream can invent |
| A burst on a slow link | The backup omits a commit above 128 KiB | Only the subscriber's view of the load, which follows the burst |
| Both are late while pages arrive | No backup for a minute, since the node's own link may be full | |
| The 16 subscriptions of a validator | A primary replaces a backup, and a backup replaces nothing | A higher limit, which doubles what strangers can make a validator send |
| Whom to choose | The nearest of 48 samples, preferring signers of the last commit certificate | 16 samples by stake. With 27% paused, 8% of those have no near validator that runs, by calculation |
| A joiner | It keeps both until its epoch begins, unless the chain is loaded | |

Under load there is no backup, so a paused upstream still costs a timeout there.

**Result.** In `an_observer_does_not_wait_for_a_paused_upstream`, an observer stays within 100 ms of the chain through three pauses of its primary. The effect on the reference run was not measured by itself.

**Blocks instead of a snapshot.** A peer offers a snapshot if the missed blocks exceed it by 4 MiB. Its size now includes the replay window, as [on the branch](../measurements/capacity-profile.md).
At a steady rate with lifetimes of 60 s, the window is as large as about 14 s of blocks, so a pause of 6 s or a restart fetches blocks at any rate. That is calculated, not measured.
