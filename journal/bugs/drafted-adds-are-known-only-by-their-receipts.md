# Drafted adds are known only by their receipts (open)

**Found by** an independent test of `ebb fix` on real nodes.

**How it showed.** One user applied a file whose line added 5 to a balance. Another user appended a line and applied the file, and the 5 was added again. The preview showed that add.

**Cause.** A transaction that puts a key fails its own condition the second time. One that only adds has just its receipt, and receipts count for one user.
The same file is refused to a second user, but an edited one is another draft. Receipts also expire, so a file whose snapshot a pin keeps readable can outlast them. That case follows from the code, and has not been run.

**What would fix it.** Receipts of drafts that belong to no user, and a refusal of a lone add whose snapshot is older than the receipts.

**Test.** `TestEditedDraftOfAnotherUserRepeatsItsLoneAdds`.
