# The scrubber restarts at position 0

**Symptom.** A model tester saw in the code, and another model reproduced, that an archive that restarts within each cycle never scrubs its newest entries.

**Cause.** `Scrubber::new` starts at position 0.

**State.** The bug is open, and has no committed test. Storing the position passed the storage tests, but was not tested further or merged.
