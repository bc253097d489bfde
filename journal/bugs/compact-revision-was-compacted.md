# A watch's `compact_revision` was itself compacted

**Found by** an independent test that used Ebb from outside.

**How it showed.** A client that resumed at the revision it had been told was cancelled 20 times in a row.

**Cause.** That revision was one microsecond inside the window, whose edge moves with the clock.

**Fix.** It is now 30 s inside, or the present if that is earlier. A compacted watcher has lost events anyway, and must read its keys again, so this costs nothing.

**Test.** `TestWatchResumesAtItsCompactRevision`. Its first form passed without the fix, since its cluster was younger than its retention.
