# A test of gathered writes passed only by its seed

**Found by** CI, after a change to purges had put one more field in a snapshot's offer. No put's path had changed.

**How it showed.** `TestGatheredWritesShareTheirRounds` allowed one seed's median put 6.5 ms. That had been 6.498, and became 6.575.

**Cause.** The limit lay at the bottom of the spread between schedules, so any change that shifts the simulator's draws would probably fail it. These are the medians in ms.

| Build | Seeds 1 to 8 | Mean |
|---|---|---|
| 0.6.0 | 6.498, 6.669, 6.945, 6.766, 6.566, 6.833, 6.485, 6.809 | 6.70 |
| With that change | 6.575, 6.584, 6.921, 6.942, 6.697, 6.664, 6.626, 6.665 | 6.71 |

**Options.** Reverting a fix to purges, or shifting the draws back, would only have chosen the lucky schedule again. So would another seed.

**Fix.** The test runs 32 seeds. Each must keep the limit on rounds, which only one did before, and now a least number too. Their mean may be 5.25 beats, or 6.825 ms, which is about four standard errors above today's 6.73.
**That number is higher than the old one,** which the release itself met in two seeds of eight. Bringing the typical put under five beats is work on speed that has not been done.

My first replacement had eight seeds and allowed 6.89 ms. An independent reader planted regressions. The old limit failed the unchanged code and passed three slowed builds, and mine missed a sync 1 ms later and a batch every four beats. The stricter form is that reader's.
