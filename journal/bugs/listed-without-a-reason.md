# Lists of transactions lacked reasons, and depended on where ranges were split

**Found by** independent models' tests of rewinds, and of whole transactions under random histories.

**How it showed.** A transaction discarded through a span delete had no reason. After a split, a discarded `del-prefix` was listed with part of its span, and an undo's transaction without one of its writes.

**Cause.** Only writes to keys were given causes. And a listing asked only the stretches whose census had the transaction, which left out span deletes that were off or left, and whatever an undo did not set out to switch.

**Fix.** A page that lists a barred span delete reads its keys for the write that bars it. The census has every span delete of a transaction that counts, and an undo's listing asks all of its spans.
A write that a later rewind has switched names that rewind.

**Cost.** Those pages read more keys. Stating that a list may be partial would have been cheaper, but people replay from it.

**Tests.** `TestAListDoesNotDependOnSplits`, `TestAnUndoNamesTheRewindThatHasOverruledIt`, and `TestRepairsEqualTheEagerModel`, which demands a reason for each transaction that a filter keeps or discards.
