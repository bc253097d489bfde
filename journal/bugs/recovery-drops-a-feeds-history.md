# A recovery from a backup dropped the history that a named feed held

**Found by** an independent test of the clients.

**How it showed.** A feed was behind the retention window. After `ebb ranges recover --backup` it failed as too old, though a survivor had its changes.

**Cause.** A backup kept the history of named pins, and not that of feeds. It replaces any survivor that is older.

**Fix.** A full backup reaches back to each feed that is behind the window, for that feed's keys. It takes pins of its own, or a feed that moved on would make it start again.
Laying a backup's newer versions over the survivor [had been rejected](../last-resort-recovery.md).

**Cost.** Full backups grow with such a feed's lag, and hold its history until they end. It needs cluster version 5. If the pins' room is used up, the backup does without that feed's history.

**Test.** `TestRecoveryFromABackupKeepsAFeedsHistory`.
