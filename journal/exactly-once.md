# A retry never applies twice

**Problem.** After a failover the client cannot tell whether its write committed, and must be able to send it again, even
if the range has split or moved meanwhile.

**Options.**

| Option | Cost of a first try | Splits and snapshots |
|---|---|---|
| A record for each request | A second Pebble key, and later its deletion, on three replicas; Pebble's writes are most of a write's cost | Must be divided |
| A table in memory, saved with each entry | A key an entry, and about 70 MB a node for a minute at 30,000 writes a second (estimated) | Must be copied to both halves |
| The request's id inside the version | A few bytes | Moves with the key |

The third is built. A retry looks through the anchor key's versions since the request began. Transactions that can write
without touching the anchor (an else branch, or only deletions of spans) leave a receipt for 30 s instead.

**The hole in all three.** Finding the earlier try is not enough. A retry can be told "condition failed", and the delayed
first try can arrive later, when the condition holds, and write. Checking every first try would put a read in front of
every put. Instead each try says when it was sent. A leader remembers the retries that it has seen for 10 s, and refuses
anything sent before that, or before it became leader. The refusal carries a fresh timestamp, so a live client just sends
again, and a first try reads nothing.

**Past the evidence.** If the threshold has passed the request's start, or its receipt has expired, the answer is "outcome
unknown", never a guess.
