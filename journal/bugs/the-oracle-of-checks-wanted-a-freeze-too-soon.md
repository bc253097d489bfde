# The oracle of checks wanted a freeze too soon

**Found by** CI, when a change of schedule elsewhere gave one seed of `TestChecksInStorms` a new story.

**How it showed.** A writer had exactly three breaks, and the check had not frozen it.

**Cause.** The test was wrong. In one of the three, the transaction also gave a row of that group its missing amount. [Such a break](../../docs/checks.md) freezes nobody, since it may be a mend. The oracle counted it.

**Fix.** The oracle works those breaks out from the feed. It now demands a freeze at the third of the others, and also fails a check that freezes sooner, which it used to accept.

**Test.** That seed passes with the new oracle at the commit where it failed.
