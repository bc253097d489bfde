# A client is refused once a recovery has lost an erasure that it had heard of (open)

**Found by** reading the code of recoveries.

**How it showed.** In a test where the meta range's survivor had an old disk, a running client was refused after the recovery.

**Cause.** A client remembers the count of erasures that it has heard of, so that no node that lacks one gives it history. The recovered cluster's count is lower.

**Attempt.** A recovery that starts the count above any client's made that test pass. It needs a new field, and was not tested enough to be kept. Its test was not kept either.
