# A repair typed just after the upgrade was refused by its preview

**Found by** an independent model's test of the core, which checked [the fix for the job](repair-refused-as-the-version-moves.md).

**How it showed.** Status said that the cluster was healthy at version 3. For about 3 s, `ebb rewind` still ended with "the upgrade has yet to mend", unless it had `--no-preview`.

**Cause.** Only the coordinator waited for the mending. A preview is of one fixed time, so its node cannot wait for a later one.

**Fix.** The client waits for the mending, and previews again. It waits 3 s, or 10 s once it has seen version 3.

**Test.** `TestPreviewWaitsForAnUpgradeThatIsAboutToEnd`.

**Cost.** While an old node is really left, or one is down, the refusal comes that much later.
