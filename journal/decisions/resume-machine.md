# Resumption is a pure state machine

## Problem

`Recovery` in the replica had 17 fields, and one method read the consensus instances, the safety rules, the keyring and the host to decide whether to resume. Only the simulator could reach
it, and the model had its own copy of the rule, which nothing compared with the code.

## Options

| Option | Result |
| --- | --- |
| A module in `engine` | The model would depend on the whole engine |
| **A crate that depends only on `types`** | Chosen. `ResumeMachine::apply_input` is the only mutator, and `WaitReason` names the first condition that fails |
| Move the nonce and the floor into it too | The nonce needs randomness and blocks, and the floor needs certificates. They stay in `replica/resumption.rs`, which turns them into inputs |
| Store the machine in the model's state | Its times would multiply the states. The models build one for each challenge, and poll it after its longest wait. Ten table-driven tests cover the times |

The extraction changed no behavior: the simulator's 83 tests of restarts, rollbacks and stopped chains passed unchanged. With the real machine, the evidence model has 11,998 and 21,903 states.

One rule was added afterwards. An answer of an unconfirmed validator is challenged again, since it is the only kind that changes without a commit or a restart.
