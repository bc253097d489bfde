# A rewind that cuts listed the jobs inside its fence

**Found by** reading the [guard of a fix's reversed adds](cut-rewind-after-a-revert.md), before any release.

**How it showed.** Every rewind with `--dependents cut`, or with `--leave` for a key that is not always left, listed the meta range's jobs while its spans were locked. It did so even if there had never been a fix.

**Cause.** Only the rewind looked for the other job, so it had to look again at the last moment.

**Fix.** Each job is recorded before it looks for the other. A rewind that finds the fix is refused, and a fix that finds the rewind waits for its decision. Ids cannot order the two, since they may be reserved in advance.

**Tests.** `TestFixThatStartsAfterACuttingRewindHasPlanned` and `TestCuttingRewindListsNoJobsInsideItsFence`.
