# A draft's commit forgot a fix that it had started

**Found by** committing drafts from Python and TypeScript while all three nodes were killed.

**How it showed.** The data was right, but the records that `commit` returned accounted for 339 of 1,500 transactions in Python, and 521 in TypeScript. Undoing those fixes would have left the rest in force.

**Cause.** After an unknown outcome, the next call started a second fix of the same draft. Receipts kept that from applying anything twice, but the first fix never reached `fixes`. Nor did one that was cancelled half way.

**Fix.** The draft keeps the idempotency key of a fix whose outcome is unknown, and the next call follows that fix. One that has been cancelled or has failed is listed too. Go's `Commit` returns each call's own records, with that of a fix that it lost sight of. At first it still missed one whose start went unanswered. It now keeps that fix's token too, and its next call returns the record.

**Tests.** `TestDraftsCommitFindsAFixWhoseStartWentUnanswered`, `test_commit_that_lost_sight_of_its_fix_finds_it_again`, and its twin in TypeScript. Neither covers the cancelled fix.
