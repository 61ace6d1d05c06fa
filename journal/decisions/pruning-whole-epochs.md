# Pruning whole epochs

**Problem.** A light client needs a consistency proof from each checkpoint of its epoch that a provider shows. If the other providers had pruned a part of that epoch, one stopped provider failed every update.

**Choice.** The pruning target is the start of the epoch that contains the first retained entry. That costs up to one epoch of disk: 7 GB with the defaults at 4,000 transfers/s. A late handoff makes that
unbounded, so with less than 1 GiB free the target is exact again. A start with `archives = []` pruned to the exact position too, and now does so only on a full disk.

**Rejected.** Moving the floor only from one epoch's start to the next. An archive verifies 131,072 entries for each query, and an epoch has 29 million, so the deletion would rest on confirmations that are minutes old. The
floor therefore passes through an epoch that is due as a whole, and a client in that epoch is about to need an archive anyway.

**Tests.** `an_epoch_is_pruned_only_as_a_whole_unless_the_disk_is_full`. The other tests of pruning keep their assertions, and their last 10 entries now begin an epoch.
