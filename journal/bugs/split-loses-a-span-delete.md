# A split lost the record of a span delete

**Found by** an independent model's test of disks, snapshots and power loss.

**How it showed.** A rewind by tag revived keys that a good transaction had deleted with their prefix. With automatic splits alone it took three runs of five.

**Cause.** A split divides the records of span deletes, and looked for them in the engine and in the loop's batch. But there is a second batch, which the last turn handed to another
thread. Until that had been committed, its records were in neither place, and stayed with the left half. Each replica won or lost that race by itself. What a step of settling had just switched was missed likewise.

**Fix.** `applySplit` first commits the handed batch, which holds only whole entries.

**Why the simulator missed it.** Its committer ran at once. It now takes about 10 ms, so later turns overtake it as they do on real threads.

**Test.** `TestSplitJustAfterASpanDelete`, which catches the fix's removal as a planted fault.

**Cost.** A split may wait for one commit to the engine.
