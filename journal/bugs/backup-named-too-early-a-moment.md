# A backup named too early a moment

**Found by** the simulator's check of backups, in one seed of several hundred.

**How it showed.** `Client.Backup` returned a `Chain.To` that was a second before a commit which had been acknowledged before the call. The manual restores to that moment, which would have lost the commit. The backup did have it.

**Cause.** A stalled full backup makes way for increments of the chain before. One of those answered the call, and the full one ended 30 ms later, at its own earlier moment. The job then described the new chain.

**Fix.** `Chain.To` of a job is the latest moment in any chain, which its record already had. It costs nothing.

**Test.** `TestLatestMomentOfAJobNeverGoesBack`.
