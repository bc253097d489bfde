# An advance skipped the prefixes outside its user's rights

**Found by** an independent test of rights.

**How it showed.** A cluster had two prefixes of counters, and a user had rights over one. `ebb counters --advance 1000` said that it had moved one counter, and exited with 0. The other prefix then issued its numbers again.

**Cause.** The node removes from the policy the prefixes in which a user has no right. It left no mark, so the client took the rest for all.

**Fix.** The answer says that some were left out, and not which. An advance is then denied before it moves anything, and a listing says that there are others.
It also refuses to go by a node's old copy of the settings, which could lack a prefix.

**Cost.** A user can learn that the cluster has other counters. An advance needs the meta range.

**Test.** `TestCountersAreMovedAheadAllOrNone`.
