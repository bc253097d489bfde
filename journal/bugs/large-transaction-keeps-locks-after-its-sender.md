# A large transaction kept its locks after its sender had died, and held up repairs

**Found by** an independent model's test of [the renewal of large transactions](large-transaction-over-slow-links-between-nodes.md), which caused it.

**How it showed.** A transaction of 14 MiB crossed a link of 3 Mbit/s, and its sender was killed. It could not commit after 10 s, yet its small key in another range stayed locked for 29 s.
`get`, `freeze add` and `rewind` of that key failed. So they did while the sender lived.

**Cause.** The coordinator spared a large attempt for as long as its ranges had leaders, and never looked at its date. Only a waiting fence overruled that, and a rewind arms before it fences.

**Fix.** The attempt is spared only while its date is under 10 s old. A freeze, or a rewind that is arming, overrules the coordinator once a lock has stood for 5 s. No small attempt asks for that long.

**What is left.** While the sender lives, reads of the locked keys wait, and a rewind's preview is such a read. If reads could abort the attempt, one that polls a key would keep it from ever committing.
A freeze that chooses the transaction ends it, and so does a rewind with `--no-preview`. An aborted attempt still finishes sending its parts.

**Cost.** A large transaction starts again if no renewal reaches its coordinator for 10 s.

**Tests.** `TestLargeAttemptIsSparedOnlyWhileItIsRenewed` and `TestRepairsLosePatienceWithALock`.
