# An import's check passed rows of erased keys

**Found by** an independent test of the operator's tools.

**How it showed.** `import --dry-run` passed an export from before an erasure, and the import then stopped part way.

**Cause.** The check looked only at the file.

**Fix.** It first asks for the erasures that its user may see, and names the first row that has such a key. If the cluster does not answer, it says that it could not check this.

**Cost.** One request. A dry run without a cluster waits a quarter of its timeout.

**Test.** `TestImportChecksItsRowsAgainstTheErasures`.
