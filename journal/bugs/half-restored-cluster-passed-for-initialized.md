# A half-restored cluster passed for initialized

**Found by** an independent test of backups.

**How it showed.** The node that led `init --restore` was killed just after it had entered the new cluster. `init --if-needed` then exited with 0 and said "already initialized, with 3 nodes". The cluster took no write until the restore was repeated.

**Cause.** After a refusal, the command took any list of nodes as proof of a cluster. A founder has that list from the moment that it enters.

**Fix.** The command also wants a policy that came from the meta range, whose first records are a start's last step. It waits half of its timeout for that, since another run may be about to finish. Then it fails, and says to repeat the earlier command.
A node keeps that policy on its disk, so a finished cluster still passes while its meta range is down.

**Cost.** One more request.

**Test.** `TestAnUnfinishedStartDoesNotPassForInitialized`.
