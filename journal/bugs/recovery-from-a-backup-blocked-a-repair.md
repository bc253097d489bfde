# After a recovery from a backup, a repair beside erased keys was refused

**Found by** an independent test of the operator's tools.

**How it showed.** A bad transaction had written a key that was then erased. Once that range had been rebuilt from a backup, the repair said that the transaction "wrote outside the spans".

**Cause.** Backups lack erased keys, and repairs count on finding their writes until the erasure is due.

**Fix.** The recovery makes such an erasure due, and cancels the rewinds under way in its keys.
At first it did so only for a hidden one. A second independent test showed that every erasure made while a node is away is still hiding. Such a one now has its keys deleted too, but counts as purged only once it is hidden.

**Cost.** Earlier erasures become due with it, and so are purged sooner.

**Test.** `TestRepairAllowsForErasedKeysThatABackupLacked` and `TestRepairAllowsForKeysThatWereStillBeingHidden`.
