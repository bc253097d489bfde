# Undos of plain rewinds depended on other tenants' rewinds

**Found by** an independent model's test of the clients, in two forms. Both came with [the fix for half a transaction](undo-brings-back-half.md).

**How it showed.** Undos in four tenants at once waited for each other's fences for 9 to 16 s, and stalled their reads. And a pinned rewind could not be undone once another tenant's had left the window.

**Cause.** A plain rewind's record does not say where else its transactions wrote. So its undo asked all keys what had been switched, also from inside its fence, and took every later plain rewind for one that might matter.

**Fix.** The undo narrows where it asks, when something is in its way (`repair/extent.go`).

| In its way | What it does |
|---|---|
| No answer in 50 ms | It reads the records of later rewinds, and asks only where they reach. |
| A rewind that is fencing | It reads that one's keys at the time of its own transactions, which no fence holds up. If they wrote none, it never asks there again. |
| One that may share a transaction | The earlier of the two waits. The later gives up its attempt. |
| History that is gone | It counts its transactions' writes in its spans and the pinned keys. If all are there, it asks nowhere else. |
| No answer in 1 s where a later rewind reached | It does the same, and then counts in all keys until it has found every write, for 10 s at most. |

**Not chosen.** Searching all keys first: that costs every write of the cluster in the time of the damage. Only giving way: unrelated undos would then run one at a time.

**What the first fix missed,** as an independent model's test of it showed. Writes in the undo's own spans that its rewind had not switched were never found. A dead range still held it up if its tenant had rewound since.
And lost history made every later round read all the records, also inside the fence, which took 280 ms with 46,000 of them. The tests are `TestUndoFindsTheRestOfItsTransactionsBesideADeadRange` and `TestUndoPastTheWindowReadsTheRecordsOnlyAtFirst`.

**What remains.** Beside a slow or dead range the records are still read inside the fence. If the rest of a transaction is not pinned, and any later plain rewind or undo outside the spans has left the window, nothing shows that it missed that transaction. The undo is refused unless it may cut.

**Tests.** `TestUndosAtOnceNeverWaitForEachOthersFences` and `TestPinnedUndoOutlastsOtherTenantsRewinds`. The first passed without the fix until the fences were made to arrive at the same moment.
