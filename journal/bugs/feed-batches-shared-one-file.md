# A feed's batches shared one file

**Found by** an independent test of `ebb feed --exec`, before its release.

**How it showed.** The command left a program running that had inherited its input. Six of eight changes reached no later command, and the feed's place passed them.

**Cause.** Every batch was written to the same open file. The program read the next batch, which moved the shared offset, so the next command saw nothing and exited with 0.

**Fix.** Each batch has a new file.

**Test.** `TestWhatACommandLeavesRunningCannotTakeTheNextBatch`.
