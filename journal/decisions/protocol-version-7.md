# Protocol version 7, in a program that still speaks version 5

## Problem

Release 0.6.0 is commit `b3072264`. The work after it, which CI had refused, added lock queries to protocol version 6 because that version was then unreleased. A chain of 0.6.0 must upgrade without a stop.

That work also built two scenarios into `handoff-bench`. This is a feature, and was removed.

## What changed on the wire and on disk

| Change | Verdict |
| --- | --- |
| Lock queries | Two new messages, which 0.6.0 drops. They now need version 7 |
| The DKG from the freeze's proposal | No new message. An older program buffers the early ones, as a joiner does |
| Zeros after the journal's end | 0.6.0 removes them as a torn tail |
| `journal/relays` | 0.6.0 ignores the file |

## Which versions the program speaks

The rule was the newest version and the one before it. A directory of 0.3.0 to 0.5.0 continues under version 5, and so does a chain of 0.6.0 before its first activation. With only 6 and 7, none of them could run, and
stored data must open in every later release. So the program speaks 5 to 7, and such a chain activates 6 and then 7 in separate handoffs.

The simulator and the bench now upgrade from 6 to 7, and CI's running upgrade starts from `b3072264` instead of an unreleased commit. The step from 5 to 6 keeps its tests on processes: the upgrades from 0.3.0 to 0.5.0, and the key-value example's.
Release 0.6.0 had no fixtures of its messages. `version_6.txt` was generated at that commit, and not from today's code.
