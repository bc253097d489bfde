# A restore took an undo for a later write

**Found by** a trial of `ebb restore --until`.

**How it showed.** After a restore and its undo, the same restore said that it changed nothing, and the damage stayed. So it did after a repair and its undo, and for a later write that had been taken back.

**Cause.** Any version after `--until` held its key, and a rewind makes one.

**Fix.** A change holds a key only if it stands. The node walks the key's versions, newest first, through the range's and then the backups'. A rewind's version names the writes that it switched, and a write that is switched back is passed over.

**Not chosen.** Comparing the value with that at `--until` is shorter. But a key that was deleted by mistake, written again and then deleted on purpose has the same value, and must stay deleted.

**What still holds a key,** and is listed: over 16 changes beneath a rewind, a part of a fix's adds, and, once only the backups have them, the undo of a plain rewind or a span delete that was taken back.

**Tests.** `TestARestoreWithUntilKeepsOnlyTheLaterChangesThatStand` and `TestARestoreWithUntilSeesAnUndoThatOnlyTheBackupsHave`.

**The simulator's check** accepted either outcome wherever a rewind had put back the value at `--until`. It now works the outcome out from the rewinds' records where it can, which was in 60 of 132 such cases in 200 storms.
The rest need to know which writes a rewind with a filter switched. A feed does not say, and these keys are not in the eager model.
One of those storms also met a rightful refusal that the check lacked: a full backup came later than the retention, and left a gap. The check now looks for that gap among the chains.
