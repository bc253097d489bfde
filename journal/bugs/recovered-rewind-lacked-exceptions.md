# After a recovery, a filtered rewind took back part of what it had kept

**Found by** reasoning, for a lost meta range, and the manual had a warning. An independent test of the operator's tools then showed a second way, with the meta range sound.

**How it showed.** A survivor had logged a rewind's fence, and not its outcome. After the recovery, 6 of 300 transfers that the rewind had kept lacked their debits.

**Cause.** A few exceptions were stored only with the decision, and went to the ranges with the outcome. They were deleted when the job ended, or lost with the meta range. A fence that then asked for the outcome committed without them. A survivor can also miss the pieces that are staged after its fence.

**Fix.** Every exception is staged before the decision, so a sound range needs only the timestamp. A survivor cannot know that it has them all, so its heir drops the fence. It then lacks the whole rewind, as the recovery reports.

| Option | Verdict |
|---|---|
| Keep the last pieces for the retention window | It does nothing for a lost meta range, or for pieces staged after the fence. |
| Have each range remember the others' pieces | It writes up to 128 KiB in every fenced range. |
| **Stage them all** | Chosen. It removes a mechanism. Only its reading side stays, for jobs of 0.4.0. |

An independent attempt found that a command which waited through the recovery then reported a success. Its outcome is now unknown: `TestRepairThatMissedALostRangeIsNotAcknowledged`.

**Cost.** A repair with few exceptions makes two more replicated writes, one after the other. They fall inside the fence if traffic makes new exceptions at that moment. This undoes a gain in [serial rounds](../serial-rounds.md).

**Test.** `TestSurvivorsFenceDoesNotCommitWithoutItsExceptions` and `TestRewindWhoseDecisionWasLostKeepsItsExceptions`.
