# Backups stopped for good on a full destination, or behind a failing full backup

**Found by** an independent test of backups.

**How it showed.** A destination had no room for the next full backup, though three of its four chains were older than `--keep`. Nothing was deleted, and no backup was taken again.
And while a scheduled full backup kept failing, the chain before it got no increment.

**Cause.** Chains expired only after a backup had succeeded. A full backup made way only once a single attempt had run for half a period, which a failing one never does.

**Fix.** After a setback, a backup deletes the expired chains and the files of abandoned full backups. It first reads the whole of the chain with the latest moment, in the background, since nothing has replaced the others yet.
If not even the catalog fits, the expired data goes before that is written.

A full backup's turn is now timed across its attempts. One that has stored nothing for a day starts afresh, or the increments would renew its pin for ever.
One that stores nothing for two periods and a minute is listed as `backup_late`, and the increments answer whoever did not ask for a full backup.

**Two mistakes of the first fix,** which an independent test found. It checked only the sizes of the chain that stayed, so one flipped bit left nothing to restore.
And it spared the chain that began last, though the one before can end later.

**Cost.** A backup with `--keep` can now delete expired chains and still fail. Before that, one node reads a whole chain.

**Tests.** `TestFullDestinationIsPruned`, `TestTheChainWithTheLatestMomentNeverExpires`, `TestFullDestinationKeepsOlderChainsIfTheNewestIsDamaged` and `TestIncrementsGoOnWhileFullBackupsFail`.
