# A live restore does not catch up with a heavy writer (open)

**Found by** the benchmark of fixes under traffic.

**How it shows.** A restore of a million rows has not committed after 100 s, beside a job that keeps rewriting them all. One node of 256 MiB reached 319.

**Cause.** A round reads each changed key twice, and the backup's block for it. Each request for 1,024 keys opens the backup's files again.

**Tried.** Rounds of bounded size were enough for other fixes, and not for this. [Following a fix](../following-a-fix.md) has the runs. Reading and caching a whole stretch of the backup is the next thing to try.

**Tests.** `TestLiveRestoreBesideAHeavyWriterDoesNotCommit`, with `-tags long`, is expected to fail.
