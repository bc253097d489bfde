# After an upgrade, a repair brought back what a rewind of the first release had repaired

**Found by** an independent test of upgrades and the operator's tools.

**How it showed.** The first release had taken back deploy A. After the upgrade, a rewind of deploy B with `--dependents undo` exited with 0, and A's damage was back in keys that B never wrote.
One shared key was enough. With the default, a transaction that the old rewind had already taken back was reported as left in force, beside the advice that leads to the above.

**Cause.** A rewind of format 1 does not say which writes it switched. Its versions counted as the puts of one transaction, which could hold others, or be discarded whole as a dependent.

**Options.**

| Option | Why not |
|---|---|
| Rebuild the switch from the old job's record | It needs each key's history from the old rewind's time, which format 1 did not hold, and which may be gone on only some replicas. |
| Decide the old rewind's versions key by key | It spares the other keys. In the shared one, A's write would still count as on, and the result would be a guess. |
| **Refuse, where a write that the repair concerns lies under such a version** | Chosen. |

**Fix.** A plan that has met a transaction of format 1 asks the ranges once more, before the fence, and each checks its decided chains (`Chain.Format1Doubt`). The refusal names the old rewind and two ways on: a later `--to`, or `cut`.
How a marker is read has not changed, since released builds have stored such markers. The comparison with the eager model therefore still commits these rewinds, and allows the refusal only after an upgrade.

**Cost.** One more reading of the damage, only for a repair of writes from before the upgrade. A node of the release before does not make the check, so it is whole only once every node has been upgraded.

**Test.** `TestRepairIsRefusedWhereFormat1SaysTooLittle`.
