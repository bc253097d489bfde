# Span deletes that the second release mislaid outlived the upgrade

**Found by** an independent model's test of upgrades and the operator's tools.

**How it showed.** On the second release, a bad delete, a good deletion of the prefix and a split, 200 times. After the upgrade, taking back the bad tag revived an erased key in 48 rounds.

**Cause.** [The fix to splits](split-loses-a-span-delete.md) only prevented new cases. The records that were already with the left half stayed there.

**Fix.** Such a record reaches past its range's end. Each node looks for them when it starts and when the cluster reaches version 3, and sends them to the ranges that have their keys.
Those log them, and each replica takes what it lacks, or what it has only from before a switch. A split no longer cuts off what reaches past the range.

A replica that lacked the record cannot know how later rewinds would have switched it, since their exceptions are gone. If its range has had any, the record is marked unsure.
A repair of a key beneath it is then refused, and so is an undo of those rewinds, unless it cuts transactions. Only planning reads these records, so no replica's values change.

| Option | Why not |
|---|---|
| Move the record within the node at start | The right half may have left the node, or have been copied to others without it. |
| Have the planner ask the ranges to the left | Any of them may have it, and only on a replica that the planner does not read. Every repair would pay. |
| Take the record as it is after later rewinds | If one had taken the deletion back, a repair would keep good keys deleted. |
| Refuse every repair of the second release's history | It would take the repair from everyone who upgrades, for a whole window. |

**Tests.** `TestMislaidSpanDeletesHoldAfterTheUpgrade` runs the release itself. `TestMendingASpanDelete`, `TestASplitKeepsWhatIsMislaid`, `TestMendedSpanDeleteHoldsItsKeys`
and `TestRepairIsRefusedUnderASpanDeleteThatARewindMayHaveSwitched` are deterministic. The first case now gives 0 of 200.

**What is left.** The second release destroyed the trace if it split the left half again within the record, or replaced every replica that had it from one that did not.
What remains equals a deletion of a shorter span, so no fix can find it.
A [repair before the mending](repair-before-the-mending.md) is refused, unless a node of the second release plans it. So is one for which [the record may have been collected](mislaid-span-delete-is-collected.md).

**Cost.** Each start reads the node's records of span deletes in the background, and logs the mislaid ones again until they are collected.
Applying one reads the names of its range's later records on the loop. There is a new request, command and stored field, from cluster version 3.

**Closed** by [asking for consent](../old-history.md): a filtered rewind or an undo that reaches this history is refused unless it accepts the risk. `TestRepairsOfOldHistoryNeedConsent` and `TestOldHistoryIsFoundAfterTwoUpgrades` test that.
