# A restored range denied rewinds from before its history

**Symptom.** A client resent a write with its idempotency key to a restored cluster, and was told that the write was in force. The old cluster had rewound it. Three simulator seeds of 1,000 showed this.

**Cause.** A range remembers the time of its latest rewind, and skips the search for one if that is before the write. A restore worked that time out from the versions that it loaded.
A receipt lasts at least an hour, so with a shorter retention it can outlive the rewind's version. The range then took itself for never rewound.

**Fix.** That time is now no earlier than the start of the restored history. The search runs, finds that the history is gone, and says so, as the old cluster would have.

**Test.** `TestRestoredReceiptDoesNotVouchForForgottenHistory`.
