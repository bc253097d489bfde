# A counter lost its number in a large deletion

**Found by** a reader of [the rule for deletions](../declared-counters.md#one-rule-for-deletions), who followed each path by which a deletion is written.

**How it showed.** 256 counters stood at 50. An administrator forced the deletion of their prefix, in a transaction that also wrote another range. The next draw from one of them gave 1.

**Cause.** A deletion keeps a counter's number as its value. A span's keys are left out of a command in two places: by the evaluator past 2 MiB, and by a lock past 32 KiB.
The rule covered only the first. A lock that has left its keys out finds them again after the commit, and logs bare keys.
The simulator could not show it: its limit for the evaluator is below its limit for a lock, so the first always refused.

**Fix.** A lock that would drop a deletion with a number keeps all its keys, which are 2 MiB at most. If its other branch has too many to list, the transaction is refused.
Keeping only the counters was the other way. But every replica tells a lock that lacks keys by its having none, and that would have changed what is stored.

**Test.** `TestCountersKeepTheirNumbersInALargeDeletionAcrossRanges`.
