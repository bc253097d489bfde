# An idempotency key was not always remembered

**Found by** an independent check of recorded histories, and again by a service that handled one message twice and drew a new invoice number the second time.

**How it showed.** A transaction whose first written key had changed ran again under a key that had been used, so the message was billed twice. One with conditions and no writes was judged anew each time.

**Cause.** A receipt commits with the writes, and lay under the first written key. Without writes there was none, and another first key's range did not have it.

**Why it stayed open.** Receipts by the idempotency key would have made nearly every write of the thin clients span two ranges, and receipts without writes would have let a reader fill disks.

**Fix.** A caller's key has its receipt under a hash of that key. The clients mark the keys that they make up, which stay where they were. The key of a user who may write nothing is ignored.
[receipt-keys](../receipt-keys.md) has the design and its cost.

**Tests.** `TestKeyIsKnownWhateverTheTransactionWrites` and `TestKeyOfATransactionWithoutWritesIsRemembered` were the tests that were expected to fail.
`TestOneMessageIsBilledOnceWhateverItsHandlersWrite` races three handlers through restarts, and `TestCopiesApplyOnceWhileReceiptsMoveToTheirOwnKeys` resends through the upgrade.
