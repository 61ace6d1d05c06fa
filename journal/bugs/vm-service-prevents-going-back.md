# Going back to 0.6.0 after installing the VM service stopped the chain

A model tester attacked [the new guard against restored VMs](vm-generation-rule-never-fired.md). Two of four validators installed the service and went back to 0.6.0 before the activation. Both counted as restored, and only a recovery restarted the chain.

**Cause.** The service creates an empty file. The new program hashed that like a missing file, and 0.6.0 hashes its content, so the witness never matched.

**Fix.** A witness has the hash that 0.6.0 computes for the present file. Only the comparisons treat an empty and a missing file alike.

**Test.** `a_new_vm_generation_stops_the_writer_and_marks_the_witness_as_restored`.
