# A disk quota ended a node

**Found by** an independent model's reading of the documents, and shown by another's test of the operator's tools, which failed the node's writes with `EDQUOT`.

**How it showed.** The node exited with "writing the Raft log: disk quota exceeded", and all its ballast unspent.

**Cause.** The ballast knew only `ENOSPC`.

**Fix.** It knows both. A quota does not show in the free bytes, so a node that cannot take its ballast back because of one counts as having nothing free, and status says why.

**Test.** `TestQuotaIsNoWorseThanAFullDisk`. Both it and the finder's case inject the error, since our kernel has no quotas.
