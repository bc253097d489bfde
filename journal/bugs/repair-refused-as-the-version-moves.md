# A repair was refused in the moment before the cluster version moved

**Found by** the project's own test of stored folders, once, in a full run of the checks.

**How it showed.** A folder of the second release was opened, and an undo sent at once was refused: "the upgrade has yet to mend". The version had moved a millisecond before the refusal was logged.

**Cause.** A job waited for the mending only if its node already knew of version 3. Between the last node's start and that news, a wholly upgraded cluster refused.

**Fix.** A job also waits for its first 3 s. The test stays as it was.

**Cost.** While an old node is really left, that refusal comes 3 s later.

**Tests.** `TestAJobWaitsForAVersionThatMayBeAboutToMove` holds the rule, and `TestRepairWaitsForAnUpgradeThatIsAboutToEnd` plays it in a cluster. `TestFoldersOpenWhole` meets the moment only by chance.
