# Three long tests failed, and the store was right

**Found by** running every test behind the `long` tag, which CI did not.

| Test | How it showed | Cause | Change |
|---|---|---|---|
| `TestLoseAZone` | It waited for ever for status to list only dead nodes. | Status has since learnt to call two zones `fragile`. | It allows that too. |
| `TestDeletingMakesRoomBeneathUnsettledRewinds` | It found no marker left to delete beneath. | Rewinds [now settle on a full disk](rewinds-never-settle-on-a-full-disk.md). | It demands the markers before the window shrinks, and deletes both at once and after settling. |
| `TestPowerLossUnderHeavyWrites` | A node could open no file after the power came back. | Most likely another program had begun a mount namespace, whose copy of the mount kept the dead file system alive. We showed that such a copy keeps the loop device. | Restoring power removes the mount's folder, which ends the copies. |

**What CI runs now.** `.ci/run disks` has the test of descriptors, three of full disks, and the check of the volumes that lose power. Each passed at least three times at a load of 80 to 100 on 32 cores.

| Kept out | Why |
|---|---|
| The other tests of full disks | They passed, but take five minutes more. |
| `TestPowerLossUnderHeavyWrites` | It has passed only twice since its failure, whose cause is inferred. It keeps five nodes busy for three minutes beside tests that demand progress. |
| `TestServiceAfterEveryNodeCrashes`, `TestCleanRestartBesideADeadNode` | At that load they took up to 5.1 s and 3.9 s, against limits of 5 and 3. No write failed or was lost. |
| `TestRewindsPinGoesWithIt`, `TestNamedPinExpires` | Each failed once at that load, seemingly since writing its data outlasted its window or its pin. Each passed once with no other beside it. |
| `TestThousandsOfElectionsTakeTurns` | One seed had not collected all its history after a minute. It has passed since seeds began to play differently. |
| `TestOverload` | It needs a quiet machine. |
