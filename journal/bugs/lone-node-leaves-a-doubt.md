# One returning node has the dates of its whole absence refused

**Found by** an independent model's test of the fixes to dates.

**How it showed.** A node was cut off, had a wrong wall clock for 3 s, and was switched off. The rest went through one full stop. When it returned, all dates and ages since it had left were refused for good.

**Cause.** The [fix for a full stop](full-stop-hides-wrong-time.md) had a node that heard only itself make a provisional note. No node's time had been steady since, so the note became final.

**A fix that failed.** Such a node put the note off until it had something to acknowledge. That passed on real processes, but let a full stop hide a step of the clocks in 3 seeds of 24 of `TestFullStopHidesNoStepBesideClocksThatStaySound`.
A node behind a dead relay hears only itself, and a writer passes over it after a quarter of a second, before it has asked again. A wrong date is worse than a refusal, so the fix was undone.

**Not tried.** Dropping the note once the node has been alone for some seconds, or ending the doubt at the first confirmation after the full stop.

**Test.** `TestFullStopInTheAbsenceOfANodeWithAWrongClockLeavesADoubt` is expected to fail.

**Closed by [dated epochs](../dated-epochs.md),** which replace the notes described above. A minority writes nothing, and so records nothing: `TestFullStopInTheAbsenceOfANodeWithAWrongClockLeavesNoDoubt`, `TestRestartInACutOffPairWithWrongClocksLeavesNoDoubt`. Of three nodes, one wrong clock beside a dead node does leave a doubt, since it looks just like a paused pair. An operator can remove it: `TestDoubtOfARestartedPairCanBeAttested`.
