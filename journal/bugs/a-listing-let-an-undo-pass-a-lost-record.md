# A listing let an undo pass a lost record

**Found by** an independent test of undos.

**How it showed.** The preview of an undo was saved, and a recovery of the meta range then [lost a later rewind's record](undo-reversed-a-rewind-whose-record-was-lost.md). The saved undo was refused, as it should be. But after its transactions had been listed it committed, and brought back the write that the lost rewind had ruled out.

**Cause.** A listing is not refused, since it may be of an undo that has committed. The rewind of a saved preview takes over any plan that is as of that preview, and a plan looked for lost records only in its first reading.

**Fix.** A plan remembers whether it has looked, and only one without a job is excused as a listing's. It costs nothing.

**Test.** `TestListingASavedUndoDoesNotLetItPassALostRecord`.
