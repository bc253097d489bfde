# A repeated undo reversed a later rewind of a span delete that the second release had switched

**Found by** an independent model's check of recorded upgrades.

**How it showed.** On the second release, an erasure found no key, and was rewound and put back. After the upgrade that undo was undone, a plain rewind put the erasure in force,
and the same undo was run again. It switched the erasure off, and a repair then revived the erased key.

**Cause.** [The earlier fix](repeated-undo-switches-a-span-delete.md) stores each switch's T from cluster version 3. One switch without it left the record without any, and the undo then took the record for its own.

**Fix.** A range that cannot tell sends the planner the record's switches. The planner takes their Ts from the records of the rewinds, which are never removed, and applies the same rule.
The verdict is an exception like any other, so markers mean what they did and replicas agree whenever they settled.

| Option | Why not |
|---|---|
| Use the Ts of the later switches alone | It mends only undos of rewinds made after the upgrade. |
| Count such a record as overruled by any later switch | An undo after a redo would keep what it should switch. That can leave an erasure off too. |
| Send the ranges the undos with every query | Every undo would read every rewind's record, and nothing says whether a cluster was ever upgraded. |

**Tests.** `TestAnUndoTreatsASpanDeleteAlikeWhicheverBuildSwitchedIt` plays random stories with and without an upgrade.

**What was left.** The question needed cluster version 3. Before that, a node of the second release could plan the undo or answer for the range, and it knew of no overruling at all.

**Cost.** Two fields, from cluster version 3. Only an undo that meets such a record reads the rewinds' records for it.

**Closed** by [a full stop](../full-stop-upgrade.md). No range can run 0.2.0, so a plan asks for the undated span deletes at any cluster version (`TestRepeatedUndoReversesNoLaterRewindBeforeTheVersionRises`).
