# A purge left erased values that were quoted elsewhere

**Found by** independent tests of the operator's tools and of users' rights.

**How it showed.** An erasure was listed as purged, and every node's files still had two of its balances. `ebb rewinds` also went on printing a `--where` expression that quoted a customer's address.

**Cause.** A purge dealt with the erased keys' own versions, their receipts, the index and the log. Three other places can hold a value.

| Place | Fix |
|---|---|
| The numbers that a rewind's plan worked out, in a deleted record of the meta range, which only 0.4.0 writes | A node's scrub waits until its copy of that range has no such version, and then compacts it. |
| The expression in a rewind's record or a saved preview | Answers lack it as soon as the keys are hidden. The purge rewrites the records, and the scrub waits as above. |
| What a transaction's condition compared the key with, which a version of another key keeps | The scrub zeroes it in place. So do a snapshot as it arrives, a backup and a restore. |

Ebb cannot tell which expressions quote a value, so it removes every one that came before an erasure of keys in its spans.
Storing no operand for conditions on other keys was the other option for the third. But `--doubtful` would then list every transaction whose checked balance had changed at all.
Always waiting out the meta range's minute of history would have been simpler, and would have slowed every purge.

**Cost.** Each purge now reads all of a node's versions once, in the background. One that meets such a record takes a minute or two longer. A preview whose expression has gone says that it cannot look for late matches.

**What it missed.** [A restore brought the expressions back](restore-brought-back-a-quoted-value.md).

**Tests.** Those in `sim/erasure_quotes_test.go`, `TestAScrubWaitsForLastPiecesThatHaveAnErasedNumber` and `TestSnapshotBringsNoPremiseAboutAnErasedKey`.
