# A step while the meta range was down left no doubt

**Found by** a simulated scenario on 12 nodes, in all of ten seeds. No release had it.

**How it showed.** The meta range is down, every wall clock steps by a minute, and an operator runs `ebb clock step`. An age of 20 s was then accepted. It landed in the skipped minute, and so after every write of the last 20 s before the step.

**Cause.** A step made no record, on the reasoning that clocks which disagree have already caused an undated epoch. Without the meta range they have not. After the step they agree, so the dated epoch simply went on.

**Fix.** A step of over a second waits up to 2 s for an undated epoch, and is otherwise refused. Keeping a note in the node's folder would allow the step, but would bring back the notes that [dated epochs](../dated-epochs.md) removed.

**Test.** `TestStepWaitsForItsDoubtWhileTheMetaRangeIsDown`.
