# A bare timestamp crossed a restore

**Found by** an independent attempt to break [the fix for cursors](listing-went-on-across-a-restore.md).

**How it showed.** A program had read 500 as of T, after the last backup. In the restored cluster a read as of T gave 100. A feed from T went on with no error, so its copy kept 500.

**Cause.** A timestamp names no cluster. For the restored one, nothing had happened between the restored moment and the restore, and it said so.

**Fix.** A range refuses whatever depends on the state at such a time: a get, a scan, a history, either end of a diff or of a feed's window, and a plain rewind. So does a restore from the restored cluster's own backups.
A search or a filtered rewind may still start there, since its time only bounds the search. A feed from the restored moment or before is right, so its reader steps over those times, and gives no watermark among them.
A founder answers no read of the past until it has heard where they end.

| Attempt | Outcome |
|---|---|
| Refuse at the node's door, and have the client check a feed's start | It was withdrawn when 9 seeds of 500 failed the check that nothing inside the window is refused. That check knew of no such times, so it demanded the wrong answer. |
| Store a gap in each range, as a recovery does | Not built. Its end would have to be chosen before the replicas are loaded, by one node's wall clock, and a feed could not cross it. |
| **Check the policy's list in the range** | The checker now demands the refusal for exactly those times and kinds of read, and forbids it for all others, as before. |

**Cost.** A program that reads as of five minutes ago is refused for five minutes after a restore. A Go client of 0.4.0 cannot step over those times, so its feed fails there as too old. One more field in an error.

**Tests.** `TestNoListingOrWatchGoesOnAcrossARestore/a_bare_timestamp`, and every restore in the simulator.

**Pins.** An independent attempt to break the fix found that `ebb pin add` accepted such a time, though reads there were refused. It now refuses it too, as `TestPinIsRefusedATimeThatARestoreLeftOut` shows.
