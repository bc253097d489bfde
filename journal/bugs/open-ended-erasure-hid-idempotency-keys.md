# After an erasure without an end, a message could still be billed twice

**Found by** an independent test on real processes, which erased `zz..` under 0.5.0 and then upgraded.

**How it showed.** The cluster was healthy at version 6, and three handlers with one idempotency key and different invoices all committed. Nothing said why, and it would have lasted for good.

**Cause.** The [receipt keys](../receipt-keys.md) sort after all text, so every span without an end includes them. The new build refused such erasures. Where there already was one, its leaders
did not forward, and looked for a key only under the first write. An erasure that a node of 0.5.0 took during the rolling restart had the same effect.

**Fix.** An erasure spares the receipts under receipt keys, which are only hashes: in the purge, in a backup, in a restore, and in the checks of a transaction's anchor.
Both the refusal and the exception to forwarding have gone. A second prefix for such clusters would have needed both again.

**Test.** `TestErasureWithoutAnEndSparesIdempotencyKeys` erases before and after a key's first use, and asks again after the purge and after a recovery from a backup.
