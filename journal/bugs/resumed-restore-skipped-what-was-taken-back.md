# A resumed restore skipped parts that had been taken back or lost

**Found by** following both pieces of advice that an interrupted `ebb restore --in-parts` prints: first the rewind, then `--resume`. An independent test of backups later did the same with a plain rewind.

**How it showed.** The command counted 25,000 keys as restored, while 19,998 were still corrupt. It did the same after a recovery had lost its first parts, and a restore that was never interrupted missed a take-back too.
After `kill -9`, the counts and the audit entry could miss a part.

**Cause.** The record says up to which key the restore has come. It is written apart from the data, so it can be ahead of the data or behind it.

| Option | Verdict |
|---|---|
| Refuse after a rewind that names the restore's tag | Released in 0.4.0. Every other kind of rewind slipped past. |
| Start again from the first key | Not built. It overwrites the good writes made since to parts that were finished, perhaps hours ago. |
| Always compare the finished parts with the backup | Not built. Under traffic nothing could ever be resumed. |
| List the transactions that have the restore's tag, and look at their fates | Built, and never released. It misses a rewind that damages keys which the restore found right and did not write. It also needed three new fields in the record. |
| **Compare again only the finished keys that a rewind or a recovery has reached since the start** | Chosen. It goes by the data, so it needs none of the rules of filters and undos. An undo of the take-back makes the restore resumable again. |

The comparison is made on resuming, and after the last part. A key that differs counts only if its history shows that a rewind gave it its value, or if there has been a recovery.
At first every such key counted, and an independent test ended a restore with one ordinary write and an unrelated repair.

The restore's id now holds the time of its start, so no record changes and nodes of 0.4.0 can serve it.
For the counts, a resumed call adds to each part what the history shows under the restore's tag in that part's keys. Parts do not overlap, and the record takes counts and position together, so nothing counts twice.

**Cost.** Ids are eight characters longer. A restore cannot be resumed once its start has left the retention window, or if 0.4.0 began it.
One whose finished keys get both a harmless recovery and an ordinary write fails without need. In each case a new restore writes only what differs.

**Tests.** Those in `sim/live_restore_resume_test.go`, and `TestLiveRestoreIsNotResumedAfterARecoveryOfItsKeys`, each with a planted fault.
