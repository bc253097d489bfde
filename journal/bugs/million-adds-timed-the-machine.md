# A test of a million adds timed the machine

**Found by** CI, under the race detector, with every core busy.

**How it showed.** `TestAMillionAdds` failed with "reading counter took 5.210985ms". Its limit was 5 ms for the best of 100 reads.

**Cause.** The test was wrong. It wants to know that no read replays a long chain, and took the time as the sign. A right read of the counter walks two short chains, which is 533 steps, and the detector and a crowded machine made that 5 ms.

**A failed attempt.** The tries had been raised from 5 to 100, to outlast a busy moment. The machine was busy for ten minutes.

**Fix.** The test counts the reader's steps, and allows 1,024 for each marker. The old limit allowed about 50,000 on an idle machine, so this is stricter.

**Test.** With a reader that ignores the planner's values and replays every chain, the short form fails with 100,278 and 50,276 steps.
