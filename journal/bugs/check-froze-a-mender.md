# A check of sums froze the job that mended unjudged rows

**Found by** an independent test of [the fix for breaks that passed for mends](check-took-breaks-for-mends.md).

**How it showed.** An invoice and its posting both had their amounts as strings. A job corrected the invoice, which moved the sum from zero, and was frozen before it reached the posting.

**Cause.** That fix deleted the excuse for a transaction that replaces an unjudged row, guessing that such a mend moves its sum towards zero. It does not while the other side is unjudged too.

**Fix.** A step in the group to which such a row now adds is an unsure break. It is counted and listed, freezes nobody, and is not offered for a rewind. The transaction's steps in other groups are judged as usual, which the old excuse did not do.

**Cost.** A writer whose only breaks are in such groups is not frozen. A node of release 0.6.0 names no group, so in its ranges the whole transaction is unsure.

**Tests.** `TestCheckOfSumsSparesWhoeverMendsUnjudgedRows`.
