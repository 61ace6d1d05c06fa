# Rules ask for a named feature

**Problem.** Execution compared versions at 34 sites, as in `>= Revision4`. A reader could not tell which sites formed one rule, or what a release had changed.

**Choice.** `define_features!` in `crates/types/src/protocol.rs` lists the features under the version that introduced them, and a site asks
`context.has_feature`. One feature for each site would have hidden that, for example, two sites implement the deferred displacement together. One for each version would
only have renamed the versions. So sites share a feature exactly if one of them is wrong without the other, which gave 26 for the four old versions.

**Replay.** A script rewrote the sites, and asserted that each feature's version equals the one that its site had compared with. The ledger's 135 tests, which
include the stored states of earlier releases, pass unchanged. One site sets a version: the freeze block that removes departing members may be empty and then names none.
It uses the first version of `DeferredDisplacement`. `Round::is_legacy` remains, since it reads a block's term.
