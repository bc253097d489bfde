# An idempotency key is not always remembered (open)

**Found by** an independent check of recorded histories, and a review of the promises.

**How it shows.** A transaction with conditions and no writes is judged anew each time that it is sent with one key. A transaction whose first written key has changed runs again under a key that has been used.

**Cause.** A receipt commits with the writes, and lies under the first written key. Without writes there is none, and another first key's range does not have it.

**Why it is open.** No fix has been built. These were weighed.

| Option | Against it |
|---|---|
| Store a receipt without writes | A user who may only read could fill disks. The clients give every transaction a key, so their read-only ones would become writes, which a full disk or a loss of timekeepers refuses. |
| Refuse a key without writes | It would break every such transaction from the clients of 0.4.0. |
| Refuse it unless it looks like theirs | A UUID with `Ebb-Sent` is also what a careful caller sends, who would be misled as before. |
| Store receipts by the idempotency key | Nearly every keyed write would span two ranges, and existing receipts would need a migration. |

**Tests.** `TestKeyOfATransactionWithoutWritesIsForgotten` and `TestKeyIsNotKnownUnderAnotherFirstWrite` are expected to fail.
