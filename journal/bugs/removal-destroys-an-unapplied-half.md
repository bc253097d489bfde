# A removal destroyed the right half of a split that had yet to be applied again

**Found by** an independent model's test of disks, snapshots and power loss.

**How it showed.** A range split, its left half moved away, and every node was killed. All disks returned, and 233,000 acknowledged keys were gone.

**Cause.** The split was only in the memtable, so each node restarted with the whole range and the split some way down its log. An answer to its recall said that it
had left the range. `Remove` cleared the span as applied, which was both halves, and dropped the log that held the split. A snapshot of the left half cleared the same span.

**Fix.** A replica is neither removed nor replaced by a descriptor with a smaller span while its log has committed entries that it has not applied (`MayOweAHalf`). Whoever told it
tells it again. That rests on the commit index, which the log writes only along with entries or a vote. So a split now logs it, ahead of anything that the right half logs.
A follower that has the split and does not know it to be committed may still be removed. No majority can be like that, since acknowledging the first step of a move brings a commit index past the split.

| Option | Why not |
|---|---|
| Flush the engine at each split | A flush for every split, and the removal could still overtake a replica that merely lags. |
| Search the unapplied log for splits | It decodes up to 256 MiB on the loop, and cannot say whether the one that it finds is committed. |
| Clear only the later descriptor's span | The right half's keys would stay with no replica to own them. |

**The other places that destroy data.**

| Place | Verdict |
|---|---|
| Installing a snapshot | The same fault, and the same guard. |
| `shortenLog` | It seemed to drop entries after a flush had failed, and now stops there. That was no bug, since the loop runs no call once the store has failed. `TestLogIsShortenedOnlyAfterAFlushHasSucceeded` fails only without both guards. |
| `Replica.Resume` | It told the log that all applied entries were flushed, which beside a `shortenLog` could drop unflushed ones. Only loading and restoring say so now (`TestResumedReplicaKeepsTheEntriesThatAreNotFlushed`). |
| Settling and collection | A split or a snapshot voids their steps. |
| Removing a node | [Another bug](stale-replica-ends-a-decommission.md). |

**Tests.** `TestRemovalWaitsForASplitToBeAppliedAgain`, with a planted fault for each half of the fix.

**Why the simulator missed it.** Applying takes no virtual time, so a replay always ends before the first packet. That is still so.

**Cost.** A record of about 20 bytes in the log for each split.
