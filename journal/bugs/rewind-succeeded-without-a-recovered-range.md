# A rewind was acknowledged though a recovered range lacked it

**Found by** reading, in an independent attempt to break the fixes to recovery. The simulator then showed it in two ways.

**How it showed.** A command waited for its rewind through a recovery and reported success, while a key kept its bad value. In one case the rewind was plain, and the survivor had missed its fence. In the other the meta range had lost the decision, and the recovery found it in a sound range.

**Cause.** [An earlier fix](recovered-rewind-lacked-exceptions.md) covered only a filtered rewind that was on record as decided.

**Fix.** A rewind of any kind ends with an unknown outcome if one of its ranges was given up before it had heard of the commit. The recovery lists it, as before.
I tried to spare the rewinds whose survivors had the fence. But a job ends as soon as its range is abandoned, which is before anybody has chosen a survivor.

**Cost.** The outcome is also unknown if the survivor did have the fence. Two tests expected a success there, and now expect that.

**Test.** `TestPlainRewindWhoseSurvivorMissedItsFenceIsNotAcknowledged` and `TestFoundRewindThatMissedALostRangeIsNotAcknowledged`.
