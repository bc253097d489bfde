# Another tenant's span deletes blocked an undo, which quoted that tenant's key

**Found by** an independent test of repairs, on a real node, soon after [the fix that caused it](undo-overlooks-a-span-delete-elsewhere.md). No release had it.

**How it showed.** One tenant makes two transactions that each delete a span and add to a counter elsewhere. Between them another trims its queue 13,000 times, with keys of 4 KB. Both tenants are rewound.
Undoing the first rewind was refused, even with `cut`: `over 9121 span deletes since then reach over "q/xxx..."`.

**Cause.** The search for the pieces of a plan's span deletes asked for all that were made between its first and its last, whoever made them. A range must hold at once all that start at one key.
Its refusals name the key, as suits the reading of a rewind's own spans, but a search goes through everyone's.

**Fix.** The query carries a Bloom filter of the timestamps of the plan's transactions that deleted a span (`chain.Sieve`), and a range passes over the others. An exact list would have no bound.
A search that meets a limit names no key. That also covers the limit on one key's writes.

**Tests.** `TestAnUndoHoldsNoSpanDeletesButItsOwn` and `TestASearchThatIsRefusedNamesNoKey`. On a real node the undo above takes 0.5 s.

**Cost.** Four bytes for each such transaction in each request of a search, and at most 256 KiB. About one in 5,000 of the others' span deletes is still held. Past 65,000 such transactions in one plan that share grows: to 1 in 100 at 200,000, and over a third at 800,000.
A range still reads every record of the time. The plan's own span deletes count towards [the limits](../../docs/commands.md) even where they lie outside its spans.
