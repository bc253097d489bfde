# Who may keep whom waiting

**Problem.** Three ordinary things stopped requests that had nothing to do with them.

- A transaction read storage on the node's loop. Sixteen callers deleting a span of 600,000 deleted keys caused 41 elections in 6 s, and one condition on a long history took 3.8 s.
- A request that waited for a lock kept its place in the queue on all its keys. If the lock's anchor had lost its majority, those keys stopped too.
- A lock had one mode, so transactions that only checked a key took turns at it, and stopped its readers.

## Reading off the loop

| Option | Against |
|---|---|
| A smaller budget on the loop | One read of a slow disk is already too long, and more transactions would be refused |
| Always evaluate off the loop | A hot key's writes are in flight, where only the loop can see them |
| Lock the keys during the read | A transfer that misses the cache for a cold key would stop the hot one too |
| Fetch the values, and patch them as entries apply | It holds up to 10,000 values, and does nothing for spans |
| **Use memory if it is enough. Otherwise evaluate off the loop, and check that nothing changed** | A miss costs a turn of the loop, and sometimes two reads |

The evaluator is one function, given either source. The first read for a small transaction holds nobody up and fills the cache, so the second look at memory usually succeeds even if
the hot key has moved on. That alone could go on for ever when values are too large to cache. So a second read, and any of a span, keeps younger writers of its keys waiting.

A retry's search for its first try is a separate read. No write to the anchor outdates it except another try of the same request. Otherwise hundreds of retries
after a failover would each start again whenever one of them committed.

`TestSlowTransactionsHoldUpNobodyElse` has those sixteen callers, beside one that puts another key. Before, there were 11 elections and 2 puts in 6 s. Now there are none, and 2,338 puts
of at most 14 ms. The limits on spans stay, since writers inside the span still wait.

## Stuck locks

A waiter keeps its place so that it cannot starve. But only a new lock or hold can starve it: a plain write is gone as soon as it is logged. So plain writes now pass
every waiter, except those that need the keys to stand still, which are holds, claims and second reads.

That leaves prepares behind a waiting scan. I tried to do without the scan's place altogether, by reading as of a time just after the locks that it found. That is not strictly serializable: a lock that
commits from a fast clock can pull a later transaction into the scan, while leaving out a put that the transaction had followed. So the scan keeps its place, until the lock is 100 ms old.

Age is a poor sign on a slow cluster, where every lock is that old, and a wide request could be passed for ever. Asking the anchor would be a better sign, but misses a
coordinator that is alive and waiting for a dead third range. At first a request gave up its place only to locks that were there when it arrived, so that it was passed once at most. But a lock which got
stuck later then kept new locks off that request's keys until its try ended, in 3 s.

What tells a slow lock from a stuck one is that it ends. So a request now gives up its place to any lock that is 100 ms old, or twice as old as the slowest that has passed it and ended.
Doubling its patience each time it is passed would have let stuck locks earn time for each other. The range's typical lock would have let a few slow ones, among many quick ones, pass it for ever.

A rewind now waits for existing locks while it arms, when it blocks nobody, and not with its fences up.

The tests below found one more way to stall a key. When a try ran out of time, its last prepare or hold could still be granted after the attempt had ended, and then stood for
half a second. I first blamed a fan-out that cancels its other calls, which it does not do. A range now remembers the last attempts that ended before it served them, and a read releases its holds even when it has itself given up.

## Shared locks

A lock lists the keys that it only reads, so a lock from format 1, which lists none, is exclusive as before. A waiting writer keeps new sharers out.

## Results

These are the longest waits in `internal/harness/sim/locks_test.go`, in virtual time, with a millisecond for each hop and each sync.

| | Before | After |
|---|---|---|
| A get in the spans of a rewind that meets a stuck lock elsewhere | 3,003 ms | 8 ms |
| A put beside a scan that waits for a stuck lock | 2,936 ms | 8 ms |
| A transaction across ranges beside that scan | 6,804 ms | 15 ms |
| A put beside a transaction that waits for a stuck lock | 2,925 ms | 8 ms |
| A read beside a transaction that reads every key | 417 ms | 15 ms |
| A put of a key that 64 clients use as a condition | 785 ms | 32 ms |
| Those clients' transactions a second | 80 | 3,139 |
