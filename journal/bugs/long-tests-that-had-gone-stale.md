# Three long tests failed, and the store was right

**Found by** running every test behind the `long` tag, which CI did not.

| Test | How it showed | Cause | Change |
|---|---|---|---|
| `TestLoseAZone` | It waited for ever for status to list only dead nodes. | Status has since learnt to call two zones `fragile`. | It allows that too. |
| `TestDeletingMakesRoomBeneathUnsettledRewinds` | It found no marker left to delete beneath. | Rewinds [now settle on a full disk](rewinds-never-settle-on-a-full-disk.md). | It demands the markers before the window shrinks, and deletes both at once and after settling. |
| `TestPowerLossUnderHeavyWrites` | A node could open no file after the power came back. | Most likely another program had begun a mount namespace, whose copy of the mount kept the dead file system alive. We showed that such a copy keeps the loop device. | Restoring power removes the mount's folder, which ends the copies. |
