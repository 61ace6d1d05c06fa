# `pruned` for a transaction that had just committed

A model that ran the promise checker with pruning saw a node answer the permanent error `pruned` for a transaction that another node had just acknowledged.

The first look-up, before the barrier, returned its error. Only a look-up after the barrier now does, so `pruned` for an id costs a barrier.

`a_node_answers_pruned_for_an_id_only_after_a_barrier` fails on the earlier program.
