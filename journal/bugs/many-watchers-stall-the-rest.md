# A rewind under thousands of watchers stopped every watch on the node

**Symptom.** One node had 3,000 etcd watchers of a prefix, and one of an unrelated key. After a rewind of 150,000 keys under the prefix, a put of the unrelated key took 109 s to reach its watcher.
No event was lost, and memory stayed bounded.

**Cause.** A node's live watchers share one read, on one goroutine. It built an event for each watcher and each key, until that watcher had more than an answer may hold and was cancelled as compacted.
The earlier fix for this case bounded what the watchers kept, and not the work.

**Fix.** Watchers with the same span, filters and `prev_kv` form a group, which builds and keeps each event once. Each watcher is then sent the part above its own position.
The same put now takes 0.76 s. Both figures are from one run, on three nodes of 512 MiB that shared a busy machine.

Parking a watcher as soon as the shared memory ran out would have been less code, but each of the 3,000 would then have read the rewind by itself. It was not built.

**Overlapping spans.** Watchers whose spans overlap without being equal still each looked at every key, if only to count it. A group that has had to drop its events now leaves the live read at once, and all that left catch up together in one other read.
With n groups left, each may hold an nth of the limit, so the live read's work grows with the logarithm of their number. All groups also share one event for each change. This was counted in a test, and not timed on a node.

**What is left.** A parked watcher that has fallen over a second behind catches up by itself.

**Tests.** `TestAChangeCostsNoMoreForAThousandWatchersOfOneSpan`, `TestWatchersOfOneSpanKeepTheirOwnPositions`, `TestOverlappingWatchersOfALargeRewindLeaveTheLiveRead`.
