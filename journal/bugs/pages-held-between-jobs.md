# A burst of page requests took gigabytes

A model tester requested 1,000 pages of 64 KB entries at once, and the node grew from 70 MiB to over 3 GiB.

**Cause.** One blocking job reads a page and a second encodes it. The second queued behind every other request's first, and no budget covered the entries in between.

**Fix.** `read_page` charges the entries within the job that read them, to 64 MiB for each class of request. A full budget refuses a page before its read, so the queue drains to the encoding jobs at once.

| Other option | Against it |
| --- | --- |
| Keep the thread permit for both jobs | A store's read and a read barrier lie between them, and a proof's jobs would wait for permits that their own requests hold |
| Reserve 4 MiB before each read | It admits only 16 small pages at once, and its waiters are invisible to the queue's estimate, which refuses early |

The peak was then 220 to 276 MiB in four runs, against 1,575 in a run without the fix on the same busy machine.

**Cost.** Beyond about 15 pages of the largest entries in progress, a request gets 429 instead of waiting.

**Test.** `a_page_is_refused_unread_while_held_pages_fill_the_limit`.
