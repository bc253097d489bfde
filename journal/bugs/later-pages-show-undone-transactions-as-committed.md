# Later pages over HTTP showed undone transactions as committed

**Found by** paging through 750 transactions after a repair, and checking each fate against what had been taken back. The commands' listing was right.

**Cause.** To make paging quick, each page after the first searched only a short time. It did so by lowering the query's `To`, which is also the time that fates are read at. So the rewind had not yet happened.

**Fix.** The filter's `Until` bounds the search, and `To` stays the listing's end.

**Test.** The last script in `httpapi/testdata/transactions.txt`.
