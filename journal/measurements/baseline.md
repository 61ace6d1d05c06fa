# The baseline, v0.1.0

`v0.1.0` is commit `10f9abb2d39cd91ec263d055523a1388923c51d7`. It is the first commit on which both reference
scenarios ran to the end at 150 processes and 4,000 transfers/s.

One run each, with the scenarios' own seeds, on 32 virtual cores (AMD EPYC, Zen 5, AVX-512 IFMA) and one ext4 disk.
Compilers ran beside it in a scheduling group of lower priority, and shared the disk.

| | `rivermark` | `faulty_dealers` | Required |
| --- | --- | --- | --- |
| Violations, unacknowledged | 0, 0 | 0, 0 | 0, 0 |
| Steady p50, ms | 87 | 113 | |
| Steady p99, ms | 204 | 749 | |
| Handoff p99, ms | 386 | 482 | 3,000 |
| Longest commit gap, ms | 198 | 339 | |
| Gate, ms | 802 | 1,738 | 10,000 |
| Largest node, MiB | 80 | 97 | 400 |

The baseline is not naive. It already has the AVX-512 code for Ed25519 and BLS, stable leaders and staggered
dealers, because those were data paths to choose first. Their gains over the usual designs are in their own entries,
not in the comparison with this tag. [docs/performance.md](../../docs/performance.md) has that comparison.

The very first 150-process run, at a load average of 270 from other work, committed 507 transfers/s with a median
latency of 66 s, and still kept P1 to P5. No timing from a shared machine means much; each entry says how quiet its
machine was.
