# An empty or unknown `RUST_LOG` turned off the warnings

A model tester set `RUST_LOG` to the empty string, to `warning` and to `other_program=debug`. The node logged no warning with any of them.

**Cause.** The filter's parser reads an empty directive as the level `error`, and an unknown word as a target. A target that no directive names is off.

**Fix.** The node puts `info` before the directives, and drops empty ones. So only an explicit level lowers it. A value that does not parse causes a warning.
Refusing unknown words was rejected, because a bare target is valid, and the variable may be meant for another program.

**Test.** `only_an_explicit_level_lowers_the_log_level`.
