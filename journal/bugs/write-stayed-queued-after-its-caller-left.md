# A write kept its place at a busy key after its caller had gone

**Found by** the black-box test over HTTP on two cores, where [callers that hung up](../callers-that-hang-up.md) kept busy keys from serving for over 30 s.

**Cause.** The leader knew only the try's deadline. So a write whose caller had left stayed in the queue for up to 3 s, ahead of that caller's next ones.

**Fix.** A router whose caller cancels sends `CancelTxn` the way that the try went. The replica brings the waiter's deadline forward. A node of release 0.4.0 refuses the message, and nobody waits for its answer.

The coordinator drops a cancelled transaction from its own queues too, and tells the node that it has delegated it to. `CancelInstant` does the same for a current read across ranges.
A write with an idempotency key that has waited 750 ms is not cancelled. Otherwise a caller with a short timeout would send it to the back of the queue for ever.

**What is left.** A cancel does not reach a write for one range that is still in its user's queue. And a key whose queue of live callers is longer than one caller's timeout never serves that caller's current reads.

**Cost.** Two new kinds of request, and one small message for each cancelled call. A current read across ranges is entered in a map.

**Tests.** `TestWriteLeavesItsQueueWhenItsCallerHangsUp`, `TestWorkAcrossRangesEndsWithItsCaller`, `TestOnlyAKeyedWriteThatHasWaitedLongKeepsItsPlace`, and the scripts `cancels.txt` and `cancel.txt`.
