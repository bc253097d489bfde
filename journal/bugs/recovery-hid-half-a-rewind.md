# A recovery left half a rewind, and did not name it

**Found by** an independent test of the operator's tools.

**How it showed.** A rewind changed two ranges, and twenty more followed in one of them. The other range and the meta range were recovered from a node that had missed them all. Only the last sixteen were named.

**Cause.** A range remembers sixteen commits, and the recovery had no other source.

**Fix.** A range whose list is full says so. The recovery then reads its versions since the meta range's gap began, and records each rewind that they name. Like the search for cut transactions, that reaches as far as the history does.
A longer list would only move the limit, and each rewind writes all of it.

**Cost.** That read, only in such ranges, while they serve.

**Test.** `TestRecoveryFindsARewindThatItsRangeHasForgotten`.
