# The genesis ceremony called added validators checked

A model tester found this. `genesis deal` and `genesis verify` printed `unchecked: []` although the coordinator had added a validator with
99.6% of the stake, or named another application.

**Cause.** One `--registration` counted as a check of all validators, and no option covered the application.

**Fix.** `unchecked` has `--registration` until the files cover every validator, and `--application` if the specification names one that the
operator did not pass. A partial list is not refused, because an operator may have only its own registration.

**Test.** `a_validator_or_an_application_that_the_coordinator_added_is_unchecked` shows it.
