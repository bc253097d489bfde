# A recovery cancelled a rewind that had been acknowledged

**Found by** two seeds of the simulator, whose checker was then taught to expect it. An independent test of the operator's tools showed it on real processes.

**How it showed.** A rewind printed "committed". The meta range was lost and recovered, and a key in a sound range had its bad value again.

**Cause.** Users were told of a commit as soon as the meta range had recorded it. If no range had logged it yet, that record was the only one.

**Fix.** A node shows a rewind's timestamp and account only once its ranges have logged the outcome. Until then its phase is `resolving`, and a wait that ends has an unknown outcome.
Making the client wait for the phase would have left out older clients, and programs that watch for `at` over HTTP.

**Cost.** None as a rule, since a wait already lasted until the job was done. If a range loses its majority just after its fence, the rewind is not acknowledged until that range returns or is abandoned.

**Test.** `TestRewindIsAcknowledgedOnlyOnceItsRangeHasLoggedIt`. The simulator's checker now excuses such a rewind only if all its keys lie in gaps, as it does a write. With no excuse at all, 4 of 360 seeds failed, in which every range that had it was lost.
