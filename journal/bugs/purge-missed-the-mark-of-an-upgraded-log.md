# A purge missed the mark of an upgraded log

**Found by** an independent test of the operator's tools.

**How it showed.** In a cluster that had been upgraded from 0.3.0, 98 of 101 purged values were in plain text in each node's `store/raft/*.log.newest`.

**Cause.** That release kept copies of its last frames in the file whose name marks the newest segment. Later builds only ever renamed that file, and a purge goes by the names of the log's files.

**Fix.** The mark is emptied whenever it is named for a segment that keeps its own copies. That also happens at each start, so it reaches folders that were upgraded earlier.

**Cost.** One `stat` for each new segment.

**Test.** `TestLogOfVersion1`.
