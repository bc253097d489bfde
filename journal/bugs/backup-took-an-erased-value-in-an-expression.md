# A later backup took an erased value in a fix's expression

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** A fix such as `--set 'card="4111…"'` has a value in its record. A backup that was taken after that key's erasure, and before its purge, had the value in its file of records. No command showed it, but the manual says that later backups lack the keys.

**Cause.** The stored record loses its expression only when the erasure comes due, and a backup copied the records as they were.

**Fix.** A backup takes the expression out of its copy, for every erasure that the node has heard of. Every node has heard of one before it is hidden. An increment whose records have not changed still names the earlier file, and writes nothing.

**Test.** `TestBackupLacksTheExpressionThatQuotesAnErasedValue`, for a full backup and an increment.
