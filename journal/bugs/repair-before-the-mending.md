# A repair that came before the mending revived erased keys

**Found by** reading [the mending of mislaid span deletes](mislaid-span-deletes-outlive-the-upgrade.md). Its test on real processes had waited for the mending to end.

**Cause.** Nothing told a planner that ranges might still lack records: while builds are mixed, while a node is down, and for a moment after the version has moved.

**Fix.** Each node reports when its records have reached their ranges, and the meta leader then puts a timestamp in the settings. A plan that was first read before that timestamp
looks for a deletion that it may switch, or a write that it may bring back to an absent key. Only there can a lost record matter. If it finds one it is refused. From version 3 a rewind that has started waits instead, and is planned again.
A cluster that has never split a range has mislaid nothing, and is not held up.

| Option | Why not |
|---|---|
| Refuse every repair until then | An incident during an upgrade could not be repaired, though most damage has no deletion in it. |
| Refuse only in ranges that split after the deletion | The second release recorded no time for a split, and takes its range ids in blocks. |
| Each node serves no plan until its own records are mended | The replica that lacks a record may be on another node than the one that has it. |

**The first fix failed** `TestFoldersOpenWhole`: a repair that the upgrade had interrupted was refused as it resumed. Such a one now waits too, [for a while](interrupted-repair-holds-up-the-upgrade.md).

The new nodes cannot close that. Old nodes may lead the meta range and every range concerned, and the new ones then only apply the log, where a refusal would make replicas differ.
A new leader could refuse every repair that an old node fences, but that stops the harmless ones too, and covers only its own ranges. A new client could ask only new nodes, but an old one may take the job over.

**Tests.** `TestNoRepairRevivesAKeyBeforeTheMending`. `TestMislaidSpanDeletesHoldAfterTheUpgrade` now repairs as soon as the last node has been restarted.

**Cost.** From the first node's upgrade until a second or two after the last's, such repairs and undos are refused, and other repairs read their keys twice. There are two new fields, from cluster version 3.

**Old coordinators** checked nothing. Since an upgrade takes [a full stop](../full-stop-upgrade.md), there are none (`TestOlderNodeTakesNoPart`).
