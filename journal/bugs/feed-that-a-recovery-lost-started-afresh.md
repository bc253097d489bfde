# A feed that a recovery had lost started afresh in silence

**Found by** an independent test of the clients.

**How it showed.** A service added its feed at each start, first while the later survivor was cut off. After the recovery it got a new feed from the present. It was never told of the gap, and skipped an acknowledged write.

**Cause.** Only the meta range has feeds, and adding one could not tell a lost feed from a new one.

**Fix.** After a recovery of the meta range, a feed that does not exist needs a time to start from. That lasts for the feed's greatest lag, after which the old one would have lapsed. The recovery also says to check `ebb feeds`.
Starting such a feed at the gap instead would give a new consumer old changes that it had not asked for.

**Cost.** Feeds that really are new need that time too.

**Test.** `TestFeedThatARecoveryLostDoesNotStartAfresh`.
