# Health by votes, and two processes with one key

## A validator that runs but does not vote

In 0.4.0 a node reported `Committing` whenever it executed blocks, so a dead signer left `missing_stake` at 0.

| Option | Verdict |
| --- | --- |
| Absent from recent certificates means missing | A certificate closes at a quorum, so up to a third of a healthy set would always be missing, and no restart would ever look safe |
| Report the signer's connection | It covers one cause. A validator with a slow clock also signs no prepare votes |
| Challenge absent validators for a signature | A liar answers and still withholds. It proves no more than a report, and costs a pairing for each pair |
| **Measure the own votes, and confirm by certificates** | Chosen. A liar appears only in `unconfirmed_validators`, beside far validators |

The vote counter looked like the measure, but it also advances with commit votes, which a validator with a wrong clock still signs. The journal's
`last_voted_hash` changes only with a prepare vote. The clock test covers that case.

## Two processes with one key

Peers route an identity to its newest connection, so two processes took the connections from each other, and both recovered.

| Option | Verdict |
| --- | --- |
| Peers report two live connections | One Byzantine peer could then stop any validator. Relayed signed challenges fix that, with a new message exchange at every peer |
| A lease in the remote signer | It does nothing for key files |
| A lease in the log | The only option that survives a partition between the two. It changes the state machine and every recovery |
| **Dial the own listed address** | Chosen. The handshake already proves the key, and no third party is involved |

The loser stays up without peers. If it exited, a supervisor would restart it in a loop, and its status could not name the cause. It never resumes by
itself, because the other process may only be paused. A process that does not know its own listing yet, as with an empty disk after a join, meets the
other only once it has caught up.
