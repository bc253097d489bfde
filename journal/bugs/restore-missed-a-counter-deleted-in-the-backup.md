# A restore missed a counter that was deleted in its backup

**Found by** following a deleted counter's number through each reader of a backup.

**How it showed.** A counter stood at 9 when its deletion was forced, and a backup was taken. Its invoices were restored into another running cluster, with `--raise-counters`. The other counters were raised. This one's next draw gave 1.

**Cause.** A restore finds fallen numbers by comparing the backup's rows with the cluster's, and then in the history since. A deletion is no row, and it came before that history. In its own cluster the key still has the number, which hid this.

**Fix.** The restore also reads the backup's deletions among the keys that it watches, and demands the numbers that they kept. That reads those keys' blocks a second time.
Sending such deletions as rows would save that, but every reader of rows would have to learn to pass over them.

**Not covered.** The `ebb` of release 0.5.0 restores in parts, and its check compares only rows.

**Test.** `TestARestoreRaisesACounterThatOnlyTheBackupKnowsAsDeleted`.
