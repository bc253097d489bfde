# Many trims of one queue stopped repairs, searches and backups

**Found by** a review of the journal, and an independent test of backups.

**How it showed.** On nodes of 256 MiB, 20,000 deletes of one long prefix, or 140,000 of a short one, made every full backup fail. A filtered rewind, an undo or a listing of transactions over those keys was refused for good.

**Cause.** Queries paged span deletes by key. All that covered a page's first key had to be in memory at once.

**Fix.** A page that cannot hold them keeps the oldest, and says from when on it has left them out.

| Reader | What it does with the rest |
|---|---|
| A backup, and an undo's search elsewhere | It asks the same keys again, for span deletes only. |
| A listing of transactions | It already went by stretches of time, and ends the stretch there. |
| The planner | The first page counts them all without holding any. Later pages resend only the chains that they build on. That is sound because no span delete's edges depend on another. |
| The list of kept transactions | It holds only those that it lists, and finds causes among the others in one pass. |

| Not chosen | Why |
|---|---|
| A floor under the limit, or smaller records in memory | It only moves the limit. |
| Dropping a good trim that a later one covers | It helps neither bad trims nor backups. |
| Advancing the whole plan in steps of time | An undo's span deletes are all older than its time. |

**What remains.** A rewind can decide at most 1.5 million span deletes in one range, since a page's census is one message. A repair past that goes in parts with `--until`. The limit on all of a range's span deletes is lifted too, though time still grows with the square of their number.

**Cost.** New fields in two queries, so the planner and backups page only from cluster version 5. Each further page reads the names of all the range's records again.

**Tests.** `TestMoreTrimsThanANodeHoldsAreListedRepairedAndUndone`, `TestAnUndoFindsMoreTrimsThanANodeHoldsOutsideItsSpans` and `TestACopyPagesMoreSpanDeletesOverOneKeyThanANodeHolds`. The tests against the model now page after a single span delete.
Two older tests expected the refusal. One now expects the repair, and the other runs at cluster version 4.
