# `--spans-from` read a mistyped line as a wide range

**Found by** an independent model's test of the clients.

**How it showed.** `rnage a..b` became the range from `rnage a` to `b`, and similar slips took in far more keys than were meant.

**Cause.** Any line with two dots was taken for a bare range, a form that the manual never gave.

**Fix.** Only the three documented forms are read.

**Test.** `TestListsAreReadExactlyOrRefused`.
