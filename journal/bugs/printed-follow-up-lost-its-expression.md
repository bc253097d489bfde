# A printed follow-up lost its expression

**Found by** an independent test of repairs.

**How it showed.** A rewind narrowed a file of transactions with `--where`. Its record offered `--transactions-from FILE --dependents undo`, which with the same file deleted a correct, paid invoice.

**Cause.** Printed commands were built from the flags as typed, and from a placeholder where those were not known. The record did not keep an expression that had narrowed a list.

**Fix.** Commands are built from the plan alone. They name the list that the cluster has stored, with `--transaction-list`, and the record keeps the expression.
At first `--where` was still printed if it described the list by itself. An independent test of the fix showed that it then chose more in wider spans, or up to a later commit.

Printing both flags was not enough: the file may have been a pipe, or have been edited. The expression has a field of its own, since a client of 0.4.0 would print the old field as the whole choice.

**Cost.** One flag, and one field in the record from cluster version 5.

**Test.** `TestPrintedFollowUpsChooseTheSameTransactions`.
