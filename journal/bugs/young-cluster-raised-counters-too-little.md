# A live restore into a young cluster raised counters too little

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster issued the numbers 1 to 9 and was lost. In a new one, `ebb restore --at` the moment of 5 `--raise-counters` succeeded, and the next draw was 6. The same backups had 9.

**Cause.** The restore took the cluster's own history for all that had happened since the moment, unless a range refused it as too old. A range that has collected nothing answers for any time, even one before its cluster began.

| Option | Verdict |
|---|---|
| Count the time before the cluster began, and the time that a whole restore left out, as gaps | Not enough. A standby that was started before the moment has no such gap, and has seen no draw either. |
| Raise to the most that the other cluster's backups have | Wrong. That cluster may have drawn more after its last backup. |
| **Another cluster's backups always leave a gap** | Chosen. A number that is below anything in them since the moment refuses the restore, and the preview says how high it has at least been. |

**Cost.** `--raise-counters` no longer raises a counter from another cluster's backups. The operator adds to each. One test expected that raise, and now expects the refusal for the same counters.

**Test.** `TestARestoreFromAnotherClustersBackupsRaisesNoCounter`.
