# A restore brought back an erased value that a rewind had quoted

**Found by** an independent test of the operator's tools.

**How it showed.** A rewind's `--where` quoted an account number. After a backup, its customer was erased. A restored cluster listed the erasure as purged, and had the number in every node's files and in its own backups.

**Cause.** Inherited erasures count as purged, since their keys are never loaded. So the step of a purge that [removes such expressions](purge-left-values-that-were-quoted-elsewhere.md) never ran.

**Fix.** The expressions are removed as the records are read from the backup, by the same function. It costs nothing.

**Test.** `TestRestoredRewindQuotesNoErasedValue`.
