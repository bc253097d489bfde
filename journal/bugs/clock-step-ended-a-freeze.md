# A leap of cluster time ended freezes and shortened pins

**Found by** an independent test of clocks and restarts, on real processes.

**How it showed.** `ebb clock step` by two hours ended a freeze of an hour, 2 s after it was added and without a word. So did a start of every node with fast clocks. A pin kept only half of its life.

**Cause.** A freeze expired by cluster time alone. Pins also went by paced time, which catches up at twice the pace of real time.

**Fix.** The meta range's leader stores the time at each tick. Whatever lies over 10 s after one tick and before the next is added to a total of skipped time. A freeze or named pin holds that total as it was when its expiry was set, and lasts longer by the difference.
The policy brings the tick and the total to the ranges. A range lets a freeze go only once its last tick shows that no skip can have saved it, and then logs its end. Until it knows, it has the writer try again.

| Option | Verdict |
|---|---|
| The step extends the freezes first | It would not cover a start. |
| Expire by paced time | It gives half the life, and those added after the leap last too long. |
| Each node remembers its last leap, and the leader has the ranges log new expiries | Built, and undone. A node that joined leapt from zero, and enforced an expired freeze. One node's time off moved the listed expiry and not the ranges'. One dead range kept the rest from being logged. The mistake was to take a node's leap for the cluster's. |
| The tick rewrites every record | One transaction of all pins and freezes could be too large, and would then stop the ticks. |
| **One total, which the policy carries** | Chosen. The five cases that broke the earlier fix pass. |

**Slips.** A freeze that was added before a new cluster's first tick was still lost, so the first records now include one. A restarted node has an old tick, which would have kept it in doubt about old freezes for as long as the meta range was down. That is why ends are logged.
An independent attempt to break the fix found that a restored cluster began its total at zero, which dropped one freeze and exposed another to the next leap. Backups now have the total.

**Cost.** A leap still takes up to 10 s of a life. A real stop of the cluster, or of the meta range, looks like a leap, so freezes and pins outlast those too. A leader that cannot hear the meta range goes on refusing frozen writes after their expiry.
It takes six fields and two records, from cluster version 5. Freezes from before that expire as they did.

**Tests.** `TestFreezesAndPinsLastThroughALeapOfClusterTime`, `TestRestoredFreezesKeepWhatLeapsHaveAddedAndLastThroughMore` and `TestExpiredFreezeStaysOverWhileTheMetaRangeIsOutOfReach`.

**What remains.** An independent attempt to break the fix found that while the meta range is down, reads under a pin are refused from its original expiry. They are told that the node cannot know, and may try again.
A node that hears nothing cannot tell a meta range that is down, and prolongs the pin, from one that is out of its reach, and has let the pin expire. Serving in both cases would give history past the pin's end for as long as a node is cut off, which the promises rule out.
So it waits. `TestReadUnderAProlongedPinWaitsForTheMetaRange` is expected to fail.
