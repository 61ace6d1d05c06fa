# One provider could omit a deposit from a verified page

**Symptom.** A model tester found this. A proxy raised `from` past a deposit. `verify-entries --min-providers 4` exited with 0 beside three honest providers,
and its cursor passed the deposit for good. The manual listed this as a caveat.

**Cause.** A page came from one provider, and the others were compared only by their checkpoints. A multiproof shows that entries exist, not that none is
missing.

**Fix.** Both clients request an account's page from every provider that has a valid checkpoint, and discard a page that lacks a proved entry. See [the
decision](../decisions/provider-rules.md).

**Test.** The first eleven cases in `vectors/provider_cases.json`.

**Cost.** Each provider now serves each account page, after the first one has. With `--min-providers N`, N providers must keep the page's positions.

**Limits.** Providers that fail do not confirm, so by default the one that remains decides, and the others are reported. `--min-providers` prevents that.
