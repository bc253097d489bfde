# A preview held every span delete that a range had had in the window

**Found by** an independent model's test of splits, with two million span deletes, which is 23 trims a second for a day.

**How it showed.** The preview of one bad write, to a time after all of them, timed out and took three nodes of 256 MiB to between 592 and 1,052 MiB.

**Cause.** The search for chosen writes from before that time built a chain for every record, and applied the filter afterwards. The bound on such a list counted only the pieces that rewinds had cut, so a plain record counted for nothing.

**Fix.** The search looks at one record at a time, and at its writer first. A plan must hold the records since its time, and each now counts as four writes of a chain against that bound.

**Cost.** A filtered rewind is refused, where it used to pass `--memory`, if one range has had over 500,000 span deletes in its keys since its time. Larger nodes allow up to 5 million. The search still reads every record, in one page.

**Tests.** `TestAQueryHoldsOnlySoManySpanDeletes` and `TestTooManySpanDeletesForAPlanCanStillBeSearched`.

**That bound was too high.** An independent model's test of this fix undid a plain rewind past 490,000 span deletes, and nodes of 256 MiB peaked at 435 to 614 MiB.
I had guessed 400 bytes a record. One takes 457, and about 650 with the page's own lists. Long keys counted for nothing.

A page now keeps only the records that start first, and ends where the next one starts. The same undo peaks at 203 MiB. Records over one key, as a queue's trims are, cannot be paged, so they are bounded in bytes:
115,000 short ones peak at 198 MiB, and 16,000 with a key of 4 KB at 189.

| Option | Why not |
|---|---|
| Only a lower bound | It would refuse repairs that paging completes. |
| Treat the page's end as the range's | A trim whose own rows lie beyond it could not stand for the later ones, and the planner would get rows times trims. |
| Smaller records | They could lose about a third, which is not enough. |

The tests are `TestAPageHoldsJustTheSpanDeletesThatStartBeforeItsEnd` and `TestSpanDeletesOverOneKeyAreBoundedInBytes`, and with `-tags long`, `TestUndoOfManySpanDeletesStaysWithinMemory` and `TestTrimsAreUndoneOrRefusedWithinMemory`.

Each page reads all the records again, so that undo takes about 25 pages, and took 51 s on a crowded machine. A node of 256 MiB refuses a plan past about 120,000 trims of one queue, and one of 2 GiB past 1.2 million.
