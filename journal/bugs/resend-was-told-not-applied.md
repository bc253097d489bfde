# A resend was told "not applied" of what had committed

**Found by** independent tests of the clients and of their recorded histories.

## A rewind to an age

**How it showed.** A rewind to `-3s` committed and lost its answer. The same call with the same key raised `conflict`, with the outcome `not_applied`.

**Cause.** The Python and TypeScript clients turned the age into a new timestamp in each call, which got round the node's refusal of ages with a key.

**Fix.** With the caller's key, an age is refused. A key that the client makes carries the timestamps, so the error's key settles the call.

**The same kind elsewhere.** A call with the caller's key said `not_applied` if it reached no node, though an earlier call with that key may have applied. It now says `unknown`.

**Cost.** A program that gives both an age and its own key must get the timestamp first.

**Tests.** "a rewind to an age is settled by its key", in each client.

## A transaction after an erasure

**How it showed.** A transaction added to a total and wrote a customer's invoice. Once the customer had been erased, its resend got `erased` and `not_applied`, though the add stood.

**Cause.** The range refused erased keys before it looked for the key's receipt.

**Fix.** It looks first. The error is still `erased`, but has the outcome `applied` and the commit's timestamp. A receipt under an erased key goes when that key is purged, a retention window after the erasure.
Likewise, a rewind with a key whose saved preview has expired has the outcome `unknown`, since its key has not been looked up.

**Test.** `TestResendAfterAnErasureIsToldOfItsCommit`.

## A purge within the hour

**How it showed.** With a retention of under an hour, a purge dropped the receipt under an erased first key while its idempotency key should still have been remembered. The resend got `erased` and `not_applied`, though its other writes stood. A restore drops those receipts too, whatever the retention.

**Cause.** The range took the lack of a receipt as proof.

**Fix.** If a range has deleted the first key, and that was hidden more recently than receipts expire, the error is `erased` with the outcome `unknown`. In Go it is both `ErrErased` and `ErrUnknownOutcome`.
The code `unknown_outcome` would have had the clients resend until their timeout. [Keeping the receipts](purge-drops-a-receipt.md) would keep a digest of the erased values.

**Cost.** A field in errors, which Go clients of 0.4.0 ignore. For that time, a new transaction with an idempotency key and such a first key gets that outcome too.

**Test.** `TestResendAfterAnEarlyPurgeIsToldThatItMayHaveApplied`.
