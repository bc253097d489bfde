# Increments were added to a chain that had lost a file

**Found by** a review of the promises that had been weakened. The manual had it as a limit.

**How it showed.** After a data file was lost, backups went on succeeding until the next full one, by default for up to a day. None of them could be restored.

**Cause.** An increment read the last manifest, and counted the others. It never looked for the data.

| Option | Verdict |
|---|---|
| Read every file before each increment | Not built. That is a full `verify` each minute. |
| Compare the folder's size with the chain's | Not built. Files that failed tries have left would hide a loss. |
| **List the chain's files with their sizes, and hold that against the manifests** | Chosen. A node remembers a checksum of each backup's listing, and so reads a manifest only once unless that changes. |

**Fix.** A backup that finds a file missing, shortened or grown starts a new chain, and logs the file's name. It checks again, with its own files, before it writes its manifest. Without that, an independent test had an increment wait out an outage and join a chain that had broken meanwhile.

**What it does not cover.** A store that alters a file in place, and keeps its size. Only reading finds that.

**Cost.** Each increment lists its whole chain twice. That is one request for each thousand files on S3, and one `stat` for each file in a folder. A node's first increment reads every manifest of the chain.

**Tests.** `TestAChainThatHasLostAFileIsReplacedAndPassedOver` and `TestStalledIncrementJoinsNoChainThatHasLostAFile`.
