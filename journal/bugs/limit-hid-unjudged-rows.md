# A filtered listing with a limit dropped unjudged rows in silence

**Found by** an independent test of the clients.

**How it showed.** An HTTP scan with `where` over four ranges ended as complete with 2,999 of 3,000 rows. In one range, the row that the expression could not judge was an error. `ebb scan` and `ebb diff` with `--limit` did the same.

**Cause.** Several ranges are asked at once for all that is still wanted, so the last page is often cut to the limit. The cut dropped its count of unjudged rows.

**Fix.** Such a page is read again with the exact limit. Keeping its count would have blamed rows past the limit.

**Cost.** One more request, only if the last page has unjudged rows.

**Test.** `TestScanWithALimitCountsTheUnjudgedRowsThatItPassed`.
