# A preview held every span delete that a range had had in the window

**Found by** an independent model's test of splits, with two million span deletes, which is 23 trims a second for a day.

**How it showed.** The preview of one bad write, to a time after all of them, timed out and took three nodes of 256 MiB to between 592 and 1,052 MiB.

**Cause.** The search for chosen writes from before that time built a chain for every record, and applied the filter afterwards. The bound on such a list counted only the pieces that rewinds had cut, so a plain record counted for nothing.

**Fix.** The search looks at one record at a time, and at its writer first. A plan must hold the records since its time, and each now counts as four writes of a chain against that bound.

**Cost.** A filtered rewind is refused, where it used to pass `--memory`, if one range has had over 500,000 span deletes in its keys since its time. Larger nodes allow up to 5 million. The search still reads every record, in one page.

**Tests.** `TestAQueryHoldsOnlySoManySpanDeletes` and `TestTooManySpanDeletesForAPlanCanStillBeSearched`.

**Still open.** The bound is too high for the smallest nodes. An independent model's test of this fix undid a plain rewind past 490,000 span deletes, and nodes of 256 MiB peaked at 435 to 614 MiB.
I had guessed 400 bytes a record from the first find, and retries of a page that outlasts its try probably build further copies. A lower bound would refuse repairs that the second release completes. The fix to try is to page the records.
`TestUndoOfManySpanDeletesPassesTheMemoryLimit` is expected to fail, with `-tags long`.
