# Validators that stopped the chain were not listed

A model tester found this. The status said `no validator is known to be missing` when the cause was a relayed validator with an empty disk,
or one whose signer refused every vote.

**Cause.** Both were detected only by their absence from commits, and only while the node was current.

**Fix.** A relayed validator without a recent certified vote is `not_voting` on a stopped chain too, which also lists healthy ones there. A
node whose signer refuses its epoch or its votes reports `not_voting`.

**Test.** `a_relayed_validator_without_votes_is_missing_on_a_stopped_chain` and
`a_validator_whose_signer_refuses_is_missing_on_a_stopped_chain` show it.
