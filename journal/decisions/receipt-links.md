# A saved receipt is linked by a consistency proof

## Problem

A receipt stops verifying when its key retires, and only a node with the entry could issue a new one. Every node keeps the [roots of the subtrees](subtree-roots.md), but refused any proof below its pruning horizon.

## Choice

The plan was a new route for the path above a subtree's root. It is not needed. The consistency proof from the end of a subtree begins with the largest complete node that ends there, and continues with that node's siblings. The
saved receipt has the path up to that node, so the two lists join into an ordinary receipt, and every existing verifier accepts it. The node only had to stop refusing a pruned `old_size` that is a multiple of 65,536.

## The limit

I assumed at first that every receipt holds the path to its subtree's root. One from just after the commit does not, since the rest of the subtree did not exist yet. The missing hashes are up to 16 for each checkpoint. Keeping them
would take about 500 bytes a checkpoint, or 16 GB a year at one a second, against 154 MB for the roots. So such a receipt is renewed once while a node has the entry, and `is_linkable` tells whether that has happened.
