# A search of the backups passed over a damaged chain in silence

**Found by** removing and altering a backup's files one at a time, and comparing the answers of `ebb history --backup` and `ebb activity --backup`.

**How it showed.** With no readable manifest in the oldest chain, the chart had 24,633 of 351,860 writes and no gap, and a deleted key's history lacked its deletion. Both exited with 0, and said only that the backups reach back no further.

**Cause.** The search took its start from the chains that it could read, and reported gaps only after that start. It dropped the damage that the listing had found, unless no chain was left.

**Fix.** `BackupHistory.Damage` keeps it, and both commands warn of it by the file's name. They still answer, since one lost chain must not hide the others.

**Test.** `TestBackupHistoryWarnsOfAChainThatCannotBeRead`.
