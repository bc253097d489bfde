# Tests of real processes raced the clock, or each other for ports

**Found by** a reading of the tests in `client`, `cmd`, `test` and `clients`, and by running them on ten crowded cores while a script stopped their processes: all of them, or three in ten, for 2 s about every 8 s, and later for 1.3 s about every 3 s.

**How it showed.** No test failed from crowding alone at a load average of about 100. These failed under stalls, or in an accidental overload of 800, or were found by reading.

| Test | Seen | Cause | Fix |
|---|---|---|---|
| The check with SeaweedFS | read | Its eight fixed ports lay among the 22,000 that clusters choose from. Beside 50 nodes, one would be taken in about 2% of runs. | Ports below 10,000. |
| The console's tests, and two of `ebb dev` | read | A port looks free while another test's node is down, or the kernel gives it away. | Each has its own ports below 10,000. |
| `TestCrashBesideALostVoterWaitsForTrust` | overload | It passed only if its node was killed before it had a run record. With 4 s more, it fails. | The node loses its record, as in a reboot. |
| That one, and `TestEmptyDisk` | stalls | They declared a node lost just as another came back. That is rightly refused until the other answers. | They try again. |
| `TestTrustAllAfterAPowerCut` | stalls | The command rightly refuses while one running node cannot reach another. | It tries again after that refusal. |
| `TestUnknownOutcomeHasACodeOfItsOwn` | stalls | The node answers 300 ms before the deadline. The test also took its own deadline for a refusal. | One round in four must have no late answer. Refusals must be true in every round. |
| `TestGetOfManyOverASlowLink` | stalls | Its timeout of 2 s was no longer than a stall. | The timeout is three times as long, and the link a third as fast. |
| `TestManifestsRunACluster`, and two of killed processes | read | They slept until a run record should be there. | They read the record. |
| `TestAScanOutlastsTheWindow` | read | The scan had 2 s to take its pin. | The window is shortened once the pin is there. |
| `TestAStoppingNodeAnswersACallThatIsOnItsWay` | read | The call had 100 ms to leave. | It waits for the call's bytes. |
| `TestLargeGetsKeepToTheMemoryLimit` | read | It wanted three gets in 5 s. | It goes on until 16 are served. |
| Three checks of the advice after a timeout | read | The advice is a node's, which had 0.5 to 2 s to answer. | The command is repeated, and must time out each time. |

**Test.** The replacements fail on a build that ignores its run record, answers etcd's callers late, takes no pin for a scan, names the wrong node as stopped, or puts one deadline around a get of many keys.

**Not fixed.**

- `TestLostAsksForTheSameWord` failed once under stalls: `ebb nodes lost` did not offer to trust the waiting node.
- Some purges did not end within a minute while all processes stalled about every 3 s. With a stall every 8 s, all did. That was [the product's fault](stalls-put-off-a-purge.md), and has been fixed since.
- In the overload, `TestDiskWithoutInodesIsNoWorseThanADeadNode` had a write refused for the full disk. A member whose lease has lapsed counts as having no room, which would explain it.
- In the overload, a change of settings printed the old ones, since reading them back took over 3 s. Other commands passed their timeout of 10 s.

**A wrong guess.** Two tests that kill every node seemed to need young nodes too. They pass with run records, and are as they were in that.

**Cost.** None in the product. The slow link's test takes 16 s longer.

## Put back

Three replacements were looser than the tests that they replaced, so the old tests stand, and can still fail on a machine that stalls.
`TestUnknownOutcomeHasACodeOfItsOwn` was content with one clean round in four. `TestGetOfManyOverASlowLink` had three times the timeout, on a link a third as fast. `TestAScanOutlastsTheWindow` no longer started near the window's edge.
`TestLargeGetsKeepToTheMemoryLimit` is also as it was.
