# A feed that a restore had lost started afresh in silence

**Found by** an independent test of the clients, from reading the code.

**How it showed.** A service added its feed at each start. In a restored cluster it got a new feed from the present, and was never told that keys in its copy had gone back.

**Cause.** Backups have no named feeds, and [the check for a lost feed](feed-that-a-recovery-lost-started-afresh.md) knew only of recoveries.

**Fix.** After a restore too, a feed that does not exist needs a time to start from, for as long as its greatest lag.
Storing the feeds' names in backups would miss those added since the last backup, and all of them in a backup of 0.4.0.

**Cost.** Feeds that really are new need that time too.

**Test.** `TestFeedThatARestoreLostDoesNotStartAfresh`.
