# An export omitted parameters that passed after the freeze

A model tester passed `set-parameters` during a late handoff. A lossless export then had the old values.

It wrote the next epoch's parameters, but that change takes effect one epoch later. It now writes the last scheduled ones, as it does the pending set.

`an_export_has_the_parameters_that_passed_after_the_freeze` in `handoff-recovery` shows it.
