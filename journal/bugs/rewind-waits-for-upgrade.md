# A rewind that needed an upgrade committed by itself, later

**Found by** an independent model's test of the public documents.

**How it showed.** Below cluster version 2, a filtered rewind hung. It committed when the last node came back upgraded.

**Cause.** Only the ranges checked the version. By then the job was on record, and a job outlasts refusals.

**Fix.** The version is checked before anything is recorded.

**Test.** `TestRewindThatNeedsAnUpgradeLeavesNoRecord`. The other tests of that package had run undos at version 1 unnoticed, and now raise it.
