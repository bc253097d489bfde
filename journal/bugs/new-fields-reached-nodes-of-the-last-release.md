# Two new fields reached the logs and records of the last release

**Found by** `TestFixesAndBackupsOfRelease6OutlastARollingUpgrade`, and the second by reading the other new fields. No release had either.

**How it showed.** With one node upgraded, a fix stopped both nodes of 0.6.0: "cannot apply entry 20 of range 3: FixPiece has the unknown field 3000".

**Cause.** The spans that a range checks a fix's piece against were sent at any cluster version, since an older node ignores a node's unknown fields, and a new leader does not log them. But an older leader keeps what it ignores, and logs the whole request. Every older replica then refuses the entry.
A late writer's first timestamp likewise went into the fix's record, which an older node could not have read.

**Fix.** The spans wait for `GateFixBounds`. The record has only the writer's name. So a field needs a gate if any message that holds it is ever logged or stored, whoever sets it.

**Cost.** Until cluster version 7, ranges do not check a fix's pieces a second time.

**Tests.** That one, and `TestRelease6ReadsTheRecordOfAFixThatNamesALateWriter`.
