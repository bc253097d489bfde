# A reverse scan after a fix's preview skipped and repeated rows

**Found by** an independent test of fixes, on release 0.6.0.

**How it showed.** With `--after-rewind` of a revert, in a range with 60,000 span deletes, a reverse scan gave 68 rows for 100, half of them twice. With a draft's preview it gave 4,007 rows for 4,000 keys.

**Cause.** Both pages ended as only a forward page may. A revert that cannot hold all the span deletes takes the first ones and ends the page above them, where a reverse page begins. And a reverse pass goes on from the last stored key, though keys that only the draft has had been listed below it.

**Fix.** In reverse, a revert moves up to the last span deletes, and the page ends below them. A page that has listed a drafted key goes on from that. Reading the code showed a third case: a lookup could move the page's end past the one that the revert had set. It now keeps the lower.

**Cost.** Such a reverse page reads the range's span deletes once for each page's worth of them.

**Test.** `TestScanAfterAFixGivesEachRowOnce`.
