# A pinned repair revived erased keys, since the mislaid span delete had been collected

**Found by** an independent model's test of the fixes to repairs.

**How it showed.** On the second release a key was pinned, deleted by a bad job and erased with its prefix, and its range split. The window passed, and the cluster was upgraded.
Taking back the bad tag revived the key in 18 of 80 rounds.

**Cause.** The record was only in the left half, which keeps it only for pins of its own keys. [The mending](mislaid-span-deletes-outlive-the-upgrade.md) found nothing, and later plans trusted it.

**Fix.** The record cannot be recovered, but the doubt has a bound. The settings keep the horizon as of the mending. A plan that goes back before it is refused if it may switch a deletion
from before it, or bring such a write back to an absent key. It may still cut transactions. A repair inside the window never goes back that far, and one of puts lifts no absence.
Nor is one refused if every key to its left is pinned too. The first case now has 80 refusals and revives nothing.

| Option | Why not |
|---|---|
| Refuse every repair that goes back before that horizon | Most damage has no deletion in it. |
| Trust a pin that also covers the keys just left of the range | The range may have split again, and the second release recorded no time for a split. |
| Warn | `--yes` would revive the keys. |

**Tests.** `TestNoRepairRevivesAKeyThatTheMendingCameTooLateFor` and `TestTheHorizonAtTheMendingIsKept`.

**Cost.** Such repairs are refused even where no record was lost, as when the pin covered the whole erased prefix. Other repairs from before that horizon read their keys twice. There is a new field, from cluster version 3.
