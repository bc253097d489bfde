# A receipt vouched for a write that a recovery had lost

**Found by** an independent test of the operator's tools.

**How it showed.** A transaction's receipt was in a sound range, and its only write fell in a gap. Sent again with its idempotency key, it was told that it had succeeded.

**Cause.** A replay asks each written range whether a rewind has taken the write back. None looked at its gaps.

**Fix.** A range whose gap has that timestamp refuses to say, and the outcome is unknown.
The opposite case had a fault too. A call with a key that was still being retried applied again if its receipt was lost, unlike one without. Its outcome is now unknown as well.

An independent attempt then got a success from a retry without a key. That asks too now, if the earlier try is over 10 s old: `TestRetryDoesNotVouchForALostWrite`.

**Cost.** Such a late retry needs all its ranges. The outcome is also unknown if the write lay in the gap and survived.

**Test.** `TestReceiptDoesNotVouchForALostWrite` and `TestRetryAcrossAGapIsNotAppliedAgain`.
