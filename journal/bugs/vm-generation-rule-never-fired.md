# The udev rule for a restored VM never fired

**Symptom.** A model tester read that Linux added the uevent `NEW_VMGENID` in 6.8 and reverted it for 6.9, and found no such string in Debian's 6.12 image. A validator whose memory
was restored therefore kept its witness and voted, although its operator had installed the rule. The container commands did not mount the rule's file either.

**Cause.** The rule had never run on a hypervisor. Its test changed the file by hand.

**Fix.** `handoff-vm-generation.service` follows `/dev/kmsg` for the kernel's `crng reseeded due to virtual machine fork`, and writes that record's sequence number to the file.
It fails to start without a bound `vmgenid` device, so that an operator sees a guard that cannot work. The manual has the mount for containers.

| Option | Verdict |
| --- | --- |
| The node reads `/dev/kmsg` | It needs `CAP_SYSLOG`, and the record may have left the buffer when a stopped node starts |
| Read the id itself from `/dev/mem` | It would have no delay, but needs root, and a kernel in lockdown refuses it. It was not tried |
| A random value for each event | A restart of the service reads the old records again, and would stop the node |
| **The record's sequence number, if it is higher** | Chosen |

**A wrong guess.** The service creates an empty file, so that a container can mount it. In the first run under QEMU, a node of 0.6.0 took that for a new generation and lost its witness.
An empty file now equals a missing one, and operators install the service after the upgrade.

**Test.** `deploy/test/vm-generation.sh` boots one validator under systemd 252 with both units, on Debian's 6.12.124 in QEMU 7.2 with software emulation, and saves its memory. Each case ran once:

| Restore | Result |
| --- | --- |
| With the same id | The validator continues |
| With a new id | It exits, systemd restarts it, and it awaits its nonce |
| With a new id, without the service | The kernel logs the event, and the validator stays recovered for all 30 statuses |

CI has no kernel image, so it runs only the service's script: `the_deployed_script_changes_the_generation_once_for_each_report_of_the_kernel`.

**What remains.** The node can sign between the restore and the script's write, as with the rule. In the run above, one status still said `recovered`. The container's mount has not run in a container.
