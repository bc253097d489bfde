# After a purge, a resent span delete applied again

**Found by** reading what a purge deletes besides versions, and asking which of that protects other keys.

**How it showed.** A transaction with an idempotency key deleted `t/1/` and `u/`. Someone then wrote `u/later`, and `t/1/` was erased and purged. A second copy of the transaction deleted `u/later`.

**Cause.** A receipt is kept under its transaction's anchor, and purges and restores drop those of erased keys. That is safe if the anchor is a key that the transaction names, since the second copy is refused.
But one that only deletes spans is anchored where the first starts, and span deletes may cross erased keys.

**Fix.** The anchor's leader refuses a transaction with an idempotency key if its anchor is erased and it writes any key that is not.

Keeping the receipts would have refused nothing. But each has an erased key's name and a digest of what was written, and a pin would keep that on disk and in new backups.
Nothing stored tells the two kinds of receipt apart.

**Test.** `TestASpanDeleteIsNotAppliedAgainAfterAPurge`.
