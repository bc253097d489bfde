# One deletion of a prefix, within the limits, never ended and caused hundreds of elections

**Found by** an independent model's test of transactions and reads.

**How it showed.** `del-prefix` over 40 ranges of 90,000 keys, on nodes of 512 MiB, ran to its deadline. The nodes reached 666 MiB, held 275 elections, and took 2 to 4 s for a put elsewhere.

**Cause.** Each prepared range listed every key of the span in its lock, at nearly 200 bytes a key, and every replica kept all those locks in memory at once.

**Fix.** A lock keeps its keys as they are, so it need not list them. If they would take over 32 KiB it has only the spans. Once the transaction has committed, the leader finds
the keys again and logs their deletions, about 1,500 at a time and at the commit's timestamp, while the lock still hides them. The resolve follows the last step. A node has four steps
under way at most, each until it has applied. A later leader, or a half of a split, simply starts again, since what has been deleted is no longer found.

No flag marks such a lock. It lists all of its spans' keys or none, and looking again in an empty span does no harm. It has not kept their number, so a repeated prepare aborts the attempt.
The step is a new command, used from cluster version 3.

**A fix that failed.** I first put all of a range's keys in its resolve. The script that showed the bug passed, because the client is answered before the resolves. A copy that
waits for a scan of the span found 86 elections: each entry held the loop for about 200 ms, and several came together.

| 40 ranges, 512 MiB | Answered | Keys readable | Elections | Slowest other put | Peak MiB |
|---|---|---|---|---|---|
| Before | never | | 275 | 2 to 4 s | 666 |
| All keys in the resolve | 0.5 s | 9.1 s | 86 | 4.0 s | 420 |
| **In steps (kept)** | 0.5 s | 7.6 s | 0 | 0.1 s | 420 |

A budget that refuses the transaction would have been smaller, but would refuse what the limits allow.

**Cost.** The spans are read twice. Calls inside them wait until their range's steps are done, which for millions of keys is seconds after the commit, and can outlast their deadlines.

**Tests.** `TestWideDeletionGoesInSmallSteps` in the simulator, and `kv/replica/testdata/deletions.txt`. The simulator's locks list one key at most, so its random runs use the steps too.

A test of the refusal of oversized commands used 16 MiB of named keys beside a deleted span of as much. That is within the limits, and commits with this fix, so
`TestLargestTransactionThatAlsoDeletesASpan` requires it to.
