# A draft that had grown overwrote a payment

**Found by** an independent test of `ebb fix` on real nodes, before any release.

**How it showed.** A program read a balance of 100, and then a payment made it 150. A draft that only added 1 was applied. A second line, which put a value
computed from the old snapshot, was appended, and the file was applied again. The preview said that the line would stay, but it committed, and the payment was lost.

**Cause.** A transaction that follows another of its draft requires only that their key is unchanged since that one's commit. The earlier one's own condition covers the time before.
Here the add had committed with no condition, since nothing in the first draft read its key. Its receipt said that the conditions had been different, yet its timestamp was used all the same.

**Fix.** Nothing builds on a transaction that committed under other conditions. Its followers stay, and are listed.

**Test.** `TestDraftDoesNotBuildOnWhatCommittedUnderOtherConditions`.
