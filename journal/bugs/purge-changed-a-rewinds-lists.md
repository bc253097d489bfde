# After a purge, a rewind listed as undone a transaction that it had kept

**Found by** an independent test of the operator's tools. Release 0.4.0 has it too.

**How it showed.** A repair kept a bad transaction, because one of its keys had been overwritten. That key was erased and purged, with the history pinned.
`--taken-back` then listed the transaction as undone, though its invoice was still wrong, and `--transactions` listed nothing.

**Cause.** Both lists come from planning the rewind again, as of just before its commit. The purge had removed the write that decided the matter.

**Fix.** Each page comes with the new plan's account, and the client compares that with the rewind's record. Lost writes only take away reasons to keep, discard or cut, so equal counts mean the same transactions.
If one has fallen, the list fails as too old, and points to the changes and conflicts. Those are read from what the rewind did.

| Option | Why not |
|---|---|
| Refuse after any purge in the spans | One erasure would end the lists of every rewind of all keys. |
| Read each fate from the switches | A kept transaction has none, and the list gives the write that kept it, which is gone. |

**Cost.** The lists also fail if a kept transaction lay wholly in the purged keys, though the rest would be right. A client of 0.4.0 does not compare, and a node of 0.4.0 sends no account with `--taken-back`.

**Test.** `TestARewindsListsAreRefusedOnceAPurgeHasChangedThem`.
