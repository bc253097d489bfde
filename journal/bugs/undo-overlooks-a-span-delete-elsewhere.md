# An undo overlooks a later rewind of a span delete that found no key (open)

**Found by** reading, and then shown on three real nodes, of this build and of the second release.

**How it showed.** A transaction puts `erased/1` and deletes the prefix `cart/`, whose last key had just been deleted. One rewind takes back `erased/`. A second takes `cart/` to before both deletions, and so revives the key.
Undoing the first says that it put back the one transaction. The record of the erasure then stands beside the key that it erased. If the span delete found any key, the undo keeps the transaction off, as P7 requires.

**Cause.** A transaction's count of writes leaves out its span deletes, so an undo that has seen all its keys takes it for whole, and asks no other range. One that does ask is told only of keys (`query/switched.go`).
The model's `tears` leaves out such span deletes too. For the same reason, a filtered rewind is not refused for one that lies outside its spans, and calls the transaction taken back.

**Attempts.** Both made ranges report switched span deletes, and the model heed them.

| Attempt | Result |
|---|---|
| Every undo asks every range, and falls back on the rewinds' records as now | The case passes, and so do the simulator's tests. But with the leader of `cart/` paused, the half came back in 3 runs of 3: the fallback looks only for transactions with a key missing. The answer then depends on which range replies within 50 ms, and every undo asks every range inside its fence. |
| The same, and the fallback treats every transaction as partial | No search can rule out a span delete that left no key, so any rewind to before the transaction, in any keys, matters. Pinned undos were refused once another tenant's rewind had left the window, and others waited for that tenant's dead range. Six tests failed, among them `TestPinnedUndoOutlastsOtherTenantsRewinds` and `TestUndoFindsTheRestOfItsTransactionsBesideADeadRange`. |

Neither was kept. What would do is a mark on each version that its transaction also deleted a span, so that only those transactions pay the second attempt's price. That changes the log, the stored versions and the census, and cannot help what is already stored. It has not been tried.

**Wrong guess.** That the half could show only through a later repair. The second rewind revives the key itself.

**Tests.** `TestUndoOverlooksASpanDeleteThatFoundNoKey` is expected to fail. `TestUndoHeedsALaterRewindOfASpanDelete` is its control.
