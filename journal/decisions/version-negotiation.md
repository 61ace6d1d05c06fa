# Connections negotiate a range, and an unknown tag earns no penalty

## Problem

Peers required equal wire versions, so each release stopped the chain. Two channels had a version byte of their own. A message that failed to decode closed the connection or
got its sender ignored, so no later release could have added one. A released program cannot be repaired, so it must already tolerate whatever its successor may send.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Which messages are unknown | Each message carries the oldest version that decodes it | The sender must compute that over every nested value, and one omission gets honest nodes penalized |
| | Any error from a peer with a newer range | The claim is free, so malformed messages would lose their penalty |
| | A length prefix on each extensible enum | It adds bytes to every vote and transaction, and covers only the enums that were foreseen |
| | **Decoding stops at an undefined tag, at any depth** | It costs no byte, and covers every enum. Borsh has no typed error for it, so a test pins the message |
| How ranges are exchanged | TLS ALPN | A refusal carries no range and no release |
| | A preamble before the hello | Each connection takes a further round trip |
| | **A fixed header on a hello that never changes** | A refusal has the header too, so each end words its own log line |
| Relayed peers | No range | A sender could not ask what such a peer speaks |
| | **Two bytes in each packet** | A destination without a common version does not acknowledge, so no route forms |

An attacker can end a large message with an unknown tag, and so have it decoded without a penalty. It could already do that with a valid message that has no effect, and both count
against the same budgets.

A dialer backed off for at most 2 s, so 150 validators would have sent an outdated node about 75 handshakes a second. After a version error it now waits 30 s on average.
