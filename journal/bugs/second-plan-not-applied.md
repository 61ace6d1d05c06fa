# `recover apply` reported success for a plan that it did not apply

**Symptom.** A model tester applied a lossless plan, omitted an intact report, and applied the resulting plan with a loss. The command exited with 0, but the
chain did not hand off.

**Cause.** A stored safety record that equalled the plan's counted as proof that this plan had been applied. Two plans can have the same record.

**Fix.** `apply` first stores the plan's hash, and repeats or completes only that plan. Any other needs a current report.

**Test.** `a_second_plan_with_the_same_safety_record_is_refused`.
