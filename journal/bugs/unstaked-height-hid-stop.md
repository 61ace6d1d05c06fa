# An unstaked peer's height hid a stopped chain

A model tester found this. While an unstaked peer claimed height 10^12, a node on a stopped chain said that it was catching up, and gave no
warning.

**Cause.** The status used any peer's unverified height.

**Fix.** `peer_height` uses an unstaked peer's height only while no validator is connected. The synchronizer still asks that peer. A
validator's false height [had the same effect](validator-height-hides-stop.md).

**Test.** `the_height_of_an_unstaked_peer_counts_only_without_a_connected_validator` shows it.
