# Two lossy recoveries and a sealed export on real processes

A model ran seven validators of equal stake with epochs of 8 s on one machine, one of them with a remote signer whose record was replaced after each `apply`. Five took part in each recovery,
from atomic backups that were two handoffs old. The nodes were killed under load before each step. This is one run of the final script.

| Step | Result |
| --- | --- |
| First recovery | `apply` was killed 150 times and completed. All five nodes were ready 3.9 s after their start, with every transfer that was acknowledged before the backups |
| A validator that had stopped below the branch | It followed the new generation by itself, committed its nonce and served the same log |
| A validator that had run beyond the branch | It stopped, and named the generation and the 3,045 shared entries |
| Second recovery from the same backups | The same branch, and a number that was higher by 47. Ready after 3.8 s |
| A validator of the first recovery | It stopped |
| Sealed reports of three validators, and `export` | `is_lossless: true` with 4,870 entries. The last acknowledged position was 4,869. All three nodes then refused to start |

An earlier run found that [a killed `apply` could not always be repeated](../bugs/apply-killed-while-suspending-keys.md).
