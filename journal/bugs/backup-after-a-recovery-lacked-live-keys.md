# After a recovery, a backup could not restore keys that the cluster served

**Found by** an independent attempt to break the fixes to recoveries.

**How it showed.** An unfinished erasure reached a destination, and was lost with the meta range. The recovery had no `--backup`. New writes to its keys were backed up and verified, and a restore refused them as erased.

**Cause.** Nothing compared a destination's erasures with the cluster's, but for a recovery with `--backup`.

**Fix.** A backup and `ebb ranges confirm backups` both refuse a destination that lists keys which the cluster serves. They name the keys, and the operator erases them or uses another URL. [A second recovery](second-recovery-repeated-a-lost-erasure.md) had a bug of its own.

| Option | Verdict |
|---|---|
| Have the confirmation take the erasure up | The first fix, and a bug of its own. It erased every write that had been acknowledged in those keys since the recovery. Backups also still passed until then. |
| Take it up only if its keys have not been written since | A write could fall between the check and the erasure. |
| List an erasure only once every node has it | A backup lacks the keys from the first node's hiding on, so backups would have to stop while a node is down. |
| Take no writes until the confirmation | Every recovery of the meta range would pay for a rare case. |

**Cost.** Such a destination gets no backup until the operator acts. Each backup makes two more listings in a cluster without erasures.

**Test.** `TestConfirmationErasesNothingUnasked`.
