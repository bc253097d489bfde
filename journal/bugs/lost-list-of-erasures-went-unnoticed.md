# A lost list of erasures went unnoticed

**Found by** an independent test of backups. One of recoveries found the second case.

**How it showed.** An operator backed up and then erased, and the one file with the list was lost. `verify` passed, and the restored cluster served the erased values. By the code, one false 404 did the same.
In the second case a recovery had made the cluster forget two erasures. Its next list was shorter than the destination's, so no restore read it.

**Cause.** Only a later manifest said that there was a list. Without one, a missing list passed for an unfinished write. And a list was only ever a copy of the cluster's.

| Where else to record the list's length | Verdict |
|---|---|
| In the catalog | Not built. The store has no locks, and a backup that had read the catalog before the erasure would write the old length back. Release 0.4.0 would also call the new field damage. |
| In a backup taken for the purpose | Not built. A destination that has been stopped would need a full one. |
| **In the name of an empty file under `manifests/`** | Chosen. No writer can lower the highest name, it outlives the loss of the whole folder `erasures/`, and 0.4.0 ignores it. |

**Fix.** That file is written after the list, and before the erasure counts as hidden. A new list is now the destination's with the cluster's other erasures added, so it never shrinks. The next backup or erasure replaces a damaged one.

**What it does not cover.** A list that 0.4.0 wrote gets its second file only with the next backup or erasure.

**Cost.** One more file for each destination, and one more listing for each backup of a cluster that has erasures.

**Tests.** `TestALostListOfErasuresIsNamedAndThenWrittenAgain`, `TestALongerListHidesNoErasureOfAClusterThatHasForgottenSome` and `TestEveryDamagedFileIsNamed`.
