# One client's retries at a hot key stopped a node's reads for 24 s

**Found by** an independent model's test under stress.

**How it showed.** Two clients added to one key, and the one with 2,000 callers lost its network for 3 s. The other's gets of unrelated keys then timed out,
its adds fell from 50,000 a second to 50, and over a thousand adds ended with an unknown outcome.

**Cause.** A retry looks for its earlier try among its anchor's versions since the call began. That was 150,000 versions for each of 2,000 retries, on the eight tasks that serve gets.

**Fix.** An anchor has one search under way at a time. The retries that arrive meanwhile, from whatever client, share the next, which is one pass.
Calls that began in different periods of 10 s do not share, so a very old one cannot lengthen the others' search.

Searching forward from the start would help only the tries that had applied. Remembering every write of the last half minute would cost
memory all the time, and do nothing after a failover.

With the fix, the other client's slowest read took 0.2 s, and no outcome was unknown.

**Test.** `kv/replica/testdata/searches.txt`, where four retries make two passes. The scene in `retries.txt` with two copies of one retry needs one more step,
since the second copy's first search starts later. It still fails if a search is trusted after the other copy has been logged.
