# A rewind's request could move a node's clock to the end of time

**Found by** `TestOddRequestsStopNoNode`, before the change that caused it was released.

**How it showed.** A node panicked on an entry stamped with the lowest integer.

**Cause.** A plain rewind now carries the time of its preview, and its coordinator moved its clock there unchecked. The highest integer overflowed with the next stamp.

**Fix.** That time is waited for, or refused as in the future, as every other time that a user names is. The field is also refused below cluster version 3,
since it is stored in the job, and the client leaves it out there.

**Test.** `TestRefusals`, and the test that found it.
