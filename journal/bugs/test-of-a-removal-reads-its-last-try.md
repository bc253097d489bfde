# A test wanted a command's last try to say why it failed

**Found by** running `test/upgrade` over and over on a few crowded cores.

**How it showed.** In 4 runs of 26, `TestARemovalThatAnOldNodeTakesNamesANodeThatHasNotHeard` got the right exit code, but the command said that "the meta range did not answer in time", and named no node.

**Cause.** A removal that is not confirmed is tried until the command's time is up. The last try gets what is left, and its node gives half of that to the meta range, which can be a few milliseconds.
The second release's command repeats only what its last try was told. This build's keeps the answer before, unless 150 ms are left, so it is only less likely to do the same.

**Fix.** No outcome was wrong, and the old command cannot be changed. Both tests of removals now remove another user when the meta range was not heard. Every removal must still exit with 7, and the first that hears from the meta range must name the node.
