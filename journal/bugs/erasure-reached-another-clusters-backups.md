# An erasure was written among another cluster's backups

**Found by** an independent test of backups.

**How it showed.** One cluster backed up to a URL, its folder was deleted, and a second cluster took the URL. The first then erased `tenant/7/`.
From then on `ebb restore` in the second exited with 0, called those keys erased, and left them corrupt.

**Cause.** Before it wrote its list, an erasure asked only whether the destination was in use, and not by whom. A live restore then applied the list of every cluster in the folder. The sweep of old files made the same mistake.

**Fix.** Erasures and sweeps both go through `ownContents`, which compares the cluster's id with the catalog's, or with the newest manifest's if the catalog is damaged. A live restore reads only the owner's list, so one that 0.4.0 left does no harm.

Skipping such a destination was the other option. But the cluster's own backups may only have been moved, and would then give the erased values.

**Cost.** The erasure waits until the operator puts the folder back, or runs `ebb backup forget`. Each page of a live restore reads the catalog.

**Tests.** `TestAnotherClustersBackupsAreLeftAlone` and `TestAnotherClustersListOfErasuresIsIgnored`.
