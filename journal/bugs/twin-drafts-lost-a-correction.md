# Two drafts that made the same correction lost one

**Found by** an independent test of the clients, with no fault.

**How it showed.** Two workers each drafted a refund of 50 to one account, at the same moment. Both commits returned, and the account had 50. That happened in 12 to 24 of 150 rounds.

**Cause.** A drafted transaction's id was a digest of its snapshot, reads and writes, which is how a file that is applied twice commits once. But concurrent reads share timestamps: 4,000 calls of `now` gave 3,308 values. The second refund was taken for the first, and was neither committed nor run again.

**Fix.** A transaction may have a nonce, which goes into its id. Each client gives a draft's functions a random one, and a saved file carries it. A line without one has the id that it had in 0.6.0. A program that prints its own files should give each run a nonce, since nothing else can tell its twin from its retry.

**Rejected.** Lowering `read_at` by a random amount needs no new field, but makes false conflicts and only thins the collisions. Reading a random absent key would need rights over that key.

**Cost.** About 18 bytes for each transaction. A node of 0.6.0 would compute other ids, so such a draft is refused until the cluster has version 7.

**Tests.** `TestTwinDraftsBothCommit`, its likes in Python and TypeScript, and `TestDraftOfRelease6IsKnownAfterTheUpgrade`.
