# An undo with nothing to change lifted a ruling

**Found by** an independent test of the fixes to rulings. A search of the model then found two more of its kind.

**How it showed.** Rewind 1 takes back a payment, and rewind 2 its invoice too. In each of these, `ebb undo 1` then brought the payment back without its invoice.

- Jobs 2, 3, 3 again and 5 are undone. The sixth job switches nothing, while the fourth still holds the invoice off.
- Rewind 3 brings the invoice back, and jobs 2 and 3 are undone in that order. The first undo has nothing to do, and the second takes the invoice off again.
- Rewind 2 is undone and redone, a plain rewind goes to between those, and the redo and the plain rewind are undone.

**Cause.** A line of undos had one state, which its last member set. And only a plain rewind could revive a ruling, though its undo goes back in time just as much.

**Fix.** Each member of a line stands by itself, until an undo takes back that member or one that it repeats. A job rules while it or any redo of it stands.
Each member of a plain rewind's line goes back to some time, and revives what stood then (`repair/rulers.go`).

| Option | Verdict |
|---|---|
| An undo that switched nothing neither ends nor begins a term | The ruling of a job that found its keys right could then never be lifted. |
| An undo puts the line back as it stood before its victim | Undoing an idle undo would lift a ruling that a redo has since brought back. |
| Each member stands by itself, with no other change | It mends the first story. The model failed on the other two within 13,000 chains. |
| **That, and undos of plain rewinds revive too** | No failure in 80,000 chains of 16 jobs. |

The first form of the model's demand, that the payment never counts without the invoice, was too strong. A redo may take the invoice from beneath a payment that is back, since an add builds on nothing.

**Cost.** If a redo was run twice, or jobs were undone out of order, a ruling can outlast its writes. The earlier undo then keeps those transactions and names the job, and one more undo of that job ends it.

**Tests.** `TestAnUndoWithNothingToChangeLiftsNoRuling`, `TestTheUndoOfAPlainRewindRevivesTheRulingsThatItWentBackPast`, `TestNoChainOfUndosLeavesAPaymentWithoutItsInvoice` on the model, and `TestLongChainsOfUndosEqualTheModel`.
