# A restored check missed the first writes, and then froze nobody

**Found by** restoring a cluster and writing bad rows as soon as it served. It was never released.

**How it showed.** Those writes were not counted. The check said that it lacked their history, which it had. It also took the bad rows for ones that had failed when it was declared, so it froze nobody from then on.

**Cause.** A restore brings back only the declaration, and the check began at the moment when a node first took it up. That is up to several seconds after clients can write.

**Fix.** It begins when the restore stored the declaration, or at the recovery that brought it back.

**Tests.** `TestRestoredCheckJudgesTheFirstWrites`. Without the fix it failed in two runs of four, since it races with the node. No test covers the recovery.
