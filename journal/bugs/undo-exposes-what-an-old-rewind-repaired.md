# After an upgrade, an undo brought back what a rewind of the first release had repaired

**Found by** an independent model's test of the operator's tools, which ran random histories on an upgraded cluster and on a new one, and compared them.

**How it showed.** The first release had repaired three invoices. After the upgrade a plain rewind went too far back, a client wrote one invoice, and the rewind was undone.
The undo exited with 0, and the other two invoices held their corrupt values. It took no fault.

**Cause.** The old rewind's versions count as one transaction of puts, and the bad writes beneath them as on. The new rewind switched all of those off.
The client's write kept the old rewind off in every key, while each bad write was a transaction of its own and came back.
[The same mistake in filtered rewinds](repair-reverses-old-rewind.md) had been fixed, but that check returned at once for a rule with no filter, which an undo's is.

**Options.**

| Option | Why not |
|---|---|
| Decide the old rewind's versions key by key, unasked | Right for these invoices. But a version can carry one key of a transaction whose other keys stay off, and the undo would call that whole. Stored markers also name the rewind as one transaction. |
| Keep off whatever lies beneath a version that stays off | One write would then cancel the undo for all of the old rewind's keys. |
| **Refuse, and name `cut`** | Chosen. The bytes do not say which writes the old rewind took back. `cut` gives the invoices their good values. |

**Fix.** An undo that concerns writes of format 1, and has any exception, has the ranges look for such a version that ends off above a write that ends on (`Chain.Format1Exposure`).
The check for filters runs once, since later writes cannot bring a doubt there. Here they can, so the search is repeated in each round if any key has an old rewind's version above a write that the undo concerns.

**Cost.** One more reading for such an undo, and one in each round, the fence's too, if it crosses an old rewind. Before cluster version 3 the ranges may not know the question, so it is refused unless it may cut.

**Test.** `TestUndoBringsBackNothingThatARewindOfFormat1Repaired`. Its late write fails if the search runs only once. The finder's script now meets the refusal, and with `cut` ends with the good values.
