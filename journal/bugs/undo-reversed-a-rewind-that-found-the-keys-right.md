# An undo reversed a later rewind that had found the writes off already

**Found by** an independent check of clients' records, with no fault. It suspected the same of a live restore, and that was so.

**How it showed.** An invoice is issued and then paid. Rewind 1 goes back to between the two, and rewind 2 to before both. `ebb undo 1` brought the payment back without its invoice, and exited with 0.
A rewind by tag that found the bad writes off already was reversed too. So was a restore that found the keys as in the backup, by the undo of a rewind, of a fix or of another restore.

**Cause.** A later job counted only if it had [switched the write](repeated-undo-reverses-a-repair.md). The model had been given the same rule, so no test could disagree.

**Fix.** The promise is about what a job asked for, and not about what it had to do. So each later job that is still in force has a *ruling*, and the undo keeps every transaction with a write that a ruling wants as it is.

| Later job | What it wants as it is |
|---|---|
| A plain rewind to before the undone job | Each write of its keys that is as it was at that time |
| A rewind with a filter | Each write that it chooses, and that is off |
| A restore | Each write of its keys, but for one after `--until` that would come back |

Two of the three may leave nothing in the key, so the planner reads them from the jobs' records (`repair/rulings.go`) and sends them with its questions (`chain/rulings.go`). It reads the records again inside the fence.
The outcome is ordinary exceptions, so markers mean what they did and no stored read changes. The account says whether an undo heeded any, so that the listing of an older undo is still what it did.
An undo of the later job [as a rule](undo-that-fell-short-lifted-a-ruling.md) lifts its ruling, and a redo brings that back, even if the job itself is the earlier one. `ebb restore` used to start no job if it found nothing to write, and now records one.

**Not chosen.**

| Option | Why not |
|---|---|
| Make a plain rewind the author of every write after its time | It mends the first case alone, since only a plain rewind has a version in each key. |
| Have every job write a version in each key that it finds right | A restore of a million sound keys would write a million versions, and feeds would carry them. |
| Let a plain rewind lift the rulings that it goes back past | It needs a set of keys for each pair of jobs, and the keys of a listed rewind are not kept. Such a ruling stays until its own job is undone. |
| Give reverts rulings too | A revert tells its user to undo a rewind that has cut its transactions, and would then stand in the way. |

**What it costs.** An undo lists the records in each round and once inside its fence, which holds its keys for one more read of the meta range. Until cluster version 7, one that has a ruling to heed waits.
After the same repair has been run twice, both runs must be undone, the later first.

**Tests.** `TestUndoDoesNotReverseALaterPlainRewind`, `TestUndoDoesNotBringBackWhatALaterRewindChose`, `TestUndoDoesNotReverseARestoreThatFoundTheKeysRight` and `TestUndoHeedsARewindThatCommitsJustBeforeItsFence`.
The model has the new rule, and `checkUndo` demands of the model, in a user's terms, that no key changes from what a later plain rewind left.
