# One side of a partition leapt ahead, and the other stamped later writes earlier

**Found by** three random seeds of 100,000 at `b14c1fb`: 4030202, 4041066 and 4078570.

**How it showed.** Across a partition, a write was stamped 154 to 287 ms before one that had been acknowledged.

**Cause.** In all three, one node had a clock 4.8% faster than the rest, and had been cut off for some seconds. It rejoined one side just as the partition began, and lifted that side by 150 to 320 ms.
A write beside silent nodes presumed that their clocks were where its own was, less a margin. Three other things moved one side in the same way: a restart with a fast wall clock and a slow answer, an operator's step, and the meta leader's slewing.

**A wrong guess.** Two nodes also restart at that moment, and were blamed. The clocks in the packets show the lead before they have started.

**Fix.**

- A clock records its leaps, which are the lifts of over 10 ms. Announcements pass on the last time that all nodes but one shared, and each answer says how far its node has leapt since. The margin grows by the middle one of those, up to a second.
  Slewing back pays a leap off. In a sound cluster two rounds settle it, also when nobody writes.
- A step is refused while two nodes are silent.
- The meta leader slews by at most 100 parts per million while the silent nodes may be a quorum of some range.

**What failed.**

| Try | What happened |
|---|---|
| [Timekeepers](../order-of-writes.md#timekeepers-which-close-it-and-were-not-kept) | It closes every form, and stops all writes while the meta range's nodes are down. |
| Count all that physical time gains on the monotonic clock | With clocks 1% apart and two dead nodes, writes grew slower by 5 ms a second. |
| A round every second, to keep the shared time fresh | It doubled an idle cluster's requests. |
| Pass on a second clock that makes no leaps | A node that had been paused passed its own loss on to others, and every write then took 400 ms. |
| Take all slewing back off the leaps | A fast neighbour lifted the clock again in small steps, so the leap was paid off and still there. |
| Bound the target of a slew, and not the order | The target was 3 s old when it was sent, so each order undid the last. Time swung by 150 ms. One seed of 2,400 showed it, and `TestSlewingEndsBesideASilentPair` does now. |

**Tests.** `TestLaterWriteIsStampedLaterBesideALift`, `TestStepIsRefusedBesideTwoSilentNodes` and `TestTimeIsNotSlewedAwayFromASilentPair`. `TestPauseBesideDeadNodesSlowsNoLaterWrite`,
`TestStepInAnIdleClusterSlowsNoLaterWrite` and `TestTimeIsSlewedBesideDeadNodesThatShareNoRange` hold the other side. [What stays open](../order-of-writes.md#what-cannot-be-closed) has `TestSlowPairStampsBelowWhatItMissed` and `TestPausedMajorityStampsBelowWhatItMissed`.

**Cost.** After a leap beside two silent nodes, every write takes that much longer until time has been slewed back, or all but one of them return or are declared lost. While a range's majority is silent, cluster time does not catch up with the wall clocks.
