# A recovery that stalled just before its record overstated a gap

**Found by** reading [the first fix](overlapping-recoveries-reported-a-second.md), which checked a run's tickets and then wrote its record.

**How it showed.** A run stalled between the two, and another recovered the ranges. The first then recorded a second recovery, with gaps that no range had. No data changed.

**Cause.** The tickets are on the nodes and the record is in the meta range, and nothing tied the write to the check.

| Option | Verdict |
|---|---|
| Store a ticket in the meta range too | Not built. That range may be dead when the nodes are claimed. |
| Read the last record before the check, and fail if it has changed at the write | Not built. A stale run that wrote first would make the current one start again. |
| **Check the tickets inside the meta transaction, after its read of the records** | Chosen. The commit is already conditional on that read, and a lost race runs the check again. |

A stale record can now land only before the overtaking run's own, which replaces its gaps.

**What is left.** A run that stalls after its first check can still cancel a rewind of the recovered keys that began later. That rewind says that it was cancelled, and changes nothing.

**Test.** `TestRecoveryThatStallsBeforeItsRecordLeavesNone`.
