# An idempotency key is not always remembered (open)

**Found by** an independent check of recorded histories, and a review of the promises.

**How it shows.** A transaction with conditions and no writes is judged anew each time that it is sent with one key. A transaction whose first written key has changed runs again under a key that has been used.

**Cause.** A receipt commits with the writes, and lies under the first written key. Without writes there is none, and another first key's range does not have it.

**Why it is open.** These were weighed.

| Option | Against it |
|---|---|
| Store a receipt without writes | A user who may only read could fill disks. The clients give every transaction a key, so their read-only ones would become writes, which a full disk or a loss of timekeepers refuses. |
| Refuse a key without writes | It would break every such transaction from the clients of 0.4.0. |
| Refuse it unless it looks like theirs | A UUID with `Ebb-Sent` is also what a careful caller sends, who would be misled as before. |
| Store receipts by the idempotency key | Nearly every keyed write would span two ranges, and existing receipts would need a migration. |

I tried the first, for transactions with conditions. Lifting the checks in `setIdempotencyKey` and `checkIdempotency` makes the test's resend get its first answer. I did not keep it, for the reasons in the table and two that I found by reading.
`EffectOfTxn` and `awaitClocks` would still take such a transaction for a read, though it logs a receipt. And a node of 0.4.0 refuses it as invalid.

**Tests.** `TestKeyOfATransactionWithoutWritesIsForgotten` and `TestKeyIsNotKnownUnderAnotherFirstWrite` are expected to fail.
