# On a cramped disk, steady small deletions kept a purge's keys locked

**Found by** an independent model's test of the fixes to full disks.

**How it showed.** A purge of 12 tenants was acknowledged on disks that another program kept nearly full. Every 3 s another transaction trimmed 300 keys from each tenant's queue.
Some of the purge's ranges never began, and gets of their keys timed out, until a window after the trims had stopped.

**Cause.** A large deletion waits until earlier ones have been collected. A replica kept one sum of their bytes, with the highest timestamp, and forgot it only when that timestamp was collected. Each trim moved it on.

**Fix.** The replica also notes the sum as it stood before a later deletion, and takes that part off when it is collected. So nothing counts for over two windows. A list by timestamp would be exact, and would grow with the traffic.

**Test.** `TestSteadyDeletionsDoNotKeepACollectedOneCounted`.
