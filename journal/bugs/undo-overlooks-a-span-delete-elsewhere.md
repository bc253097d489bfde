# An undo overlooked a later rewind of a span delete that found no key

**Found by** reading, and then shown on three real nodes, of this build and of the second release.

**How it showed.** A transaction puts `erased/1` and deletes the prefix `cart/`, whose last key had just been deleted. One rewind takes back `erased/`. A second takes `cart/` to before both deletions, and so revives the key.
Undoing the first said that it put back the one transaction. The record of the erasure then stood beside the key that it erased. If the span delete found any key, the undo kept the transaction off, as P7 requires.

**Cause.** A transaction's count of writes leaves out its span deletes, so an undo that had seen all its keys took it for whole, and asked no other range. One that did ask was told only of keys.
The model left out such span deletes too. For the same reason, a filtered rewind was not refused for one that lay outside its spans, and called the transaction taken back or discarded.

**Fix.** From cluster version 3, each version and each record of a span delete has the **sum** of the spans that its transaction deleted (`keys.Sum`). A span counts for the hash of its end less that of its start, so the sums of the pieces add up to the whole, however splits, pages and rewinds cut them.
The census takes each piece off what the transaction is missing, as it does each key. A transaction with a piece unseen is then short like any other: a repair is refused, and an undo asks what has been switched since.
Those questions, and the searches for the rest of a transaction, now return pieces too, but [only those of the plan's own transactions](anothers-span-deletes-block-an-undo.md). The model counts a span delete as a write to all of its span.

**Fixes that failed.**

| Attempt | Result |
|---|---|
| Every undo asks every range for switched span deletes, and falls back on the rewinds' records | With the leader of `cart/` paused, the half came back in 3 runs of 3: the fallback looks only for transactions with a key missing. |
| The same, and the fallback treats every transaction as partial | No search could rule out a span delete that left no key. Pinned undos were refused once another tenant's rewind had left the window, and others waited for that tenant's dead range. Six tests failed. |

A mark of one bit would have had the second result for every transaction with a span delete, even one that lies wholly within the rewind. The sum shows when all has been found, so a search can end.

**Wrong guess.** That the half could show only through a later repair. The second rewind revives the key itself.

**A lead that came to nothing.** A replica keeps the time of its last span delete only in memory, so after a restart, a snapshot or a split a rewind might have spared it. But a span delete counts as the range's last write, which is stored and goes to both halves, and an index that has just been opened recalls nothing up to that. `replica/testdata/fences.txt` has the restart.

**Tests.** `TestUndoHeedsALaterRewindOfASpanDeleteThatFoundNoKey` and `TestRepairIsRefusedForASpanDeleteOutsideItsSpans` on real nodes, those in `repair/outside_test.go`, `TestASpanSumIsStoredAtEveryVersion`, and every check against the model.

**Cost.** Up to five bytes in each version of such a transaction, and new fields from cluster version 3. A repair of only some keys of a deleted span is now refused unless it leaves the others or may cut. One set of missing pieces in 2^32 sums to nothing, and is overlooked as before. Some pinned repairs and undos [are refused](expired-span-delete-refuses-a-pinned-repair.md) past the window.

The preview of a plain rewind had the same gap, and [was fixed later](plain-preview-overlooks-a-span-delete.md).

**What was written below cluster version 3** has no sum, and only the failed fixes could help it.

**Closed** by [asking for consent](../old-history.md): a filtered rewind or an undo that reaches this history is refused unless it accepts the risk. A plain preview warns. `TestRepairsOfOldHistoryNeedConsent` plays this story on release 0.2.0's writes.
