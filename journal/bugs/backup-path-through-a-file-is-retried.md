# A backup to a path through a file, or out of its root, was tried for ever

**Found by** an independent model's test of backups.

**How it showed.** `ebb backup run` accepted a URL that led through a regular file, or through a link out of `--backup-root`. Nothing was written outside the root, but the job retried without end.

**Cause.** Only a missing file and a denied permission counted as errors that another try cannot cure.

**Fix.** The folder store also counts every error about what a path leads through: not a folder, a loop of links, a name too long, or a link out of the root. The command is then refused at once.

**Test.** `TestPathThroughAFileOrOutOfTheRootIsRefusedForGood`.
