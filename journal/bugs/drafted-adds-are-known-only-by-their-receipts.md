# Drafted adds are known only by their receipts

**Found by** an independent test of `ebb fix` on real nodes.

**How it showed.** One user applied a file whose line added 5 to a balance. Another user appended a line and applied the file, and the 5 was added again. The preview showed that add.

**Cause.** A transaction that puts a key fails its own condition the second time. One that only adds has just its receipt, and receipts count for one user.
The same file is refused to a second user, but an edited one is another draft. Receipts also expire, so a file whose snapshot a pin keeps readable can outlast them. And a preview read no receipts, so it promised an add that had been applied, or applied and undone.

**Fix.** A fix's receipts belong to no user, so the refusal of a second user is gone. A preview looks up the receipt of each transaction that adds and puts nothing.
The range that would have that receipt refuses the transaction if it may have been collected.

| Option | Why not |
|---|---|
| Refuse transactions that only add | They are how the manual says to correct a balance that has been put since. |
| Give such an add a condition | It would never commit at a busy balance. |

**Tests.** `TestEditedDraftOfAnotherUserRepeatsNothing`, `TestDraftedAddIsPreviewedAsAppliedAlready` and `TestDraftedAddIsRefusedOnceItsReceiptMayHaveExpired`.
