# A damaged chain hid a sound one

**Found by** an independent test of backups.

**How it showed.** A data file was lost, and the operator took a full backup, which verified. Yet both kinds of restore failed on the lost file, for any moment that the old chain held too.

**Cause.** A restore took the oldest chain that held its moment, since that has the most history, and no other.

**Fix.** On damage it goes on to the next such chain. A manifest's damage shows while the restore is planned. A data file's shows only as it is read, so a new cluster's load begins again, and a live restore goes on from the key that it had reached.
Verifying each candidate beforehand was the other option, but one node would have had to read the whole backup.

**The first fix gave wrong data,** as an independent test showed. A cluster that goes back to copies of its disks starts a chain with another history of the same moments.
So a chain now records that it continues the ones before, if the cluster's own record had the last backup of those. A restore moves on only to such a chain. One that 0.4.0 began, or the first after `ebb backup stop`, does not count.

**Cost.** Manifests have a new field from cluster version 5. A restored cluster then has the later chain's shorter history. `FindBackup` has a new field, which a client sends only after a node has shown that it knows it.

**Tests.** `TestAChainThatHasLostAFileIsReplacedAndPassedOver` and `TestADamagedChainIsPassedOverOnlyForOneOfTheSameHistory`.
