# An undo with nothing to change lifts a ruling (open)

**Found by** an independent test of the fixes to rulings.

**How it shows.** Rewind 1 takes back a payment, and rewind 2 its invoice too. Jobs 2, 3, 3 again, 5 and 1 are undone in that order. The payment is then back without its invoice.

**Cause.** `fellShort` needs a kept transaction. The sixth job switches nothing and keeps nothing, so it ends the second's ruling while the fourth still holds the invoice off.

**Not fixed yet.** No attempt has been built. To try: an undo that switched nothing neither ends nor begins a term.

**Test.** `TestUndoWithNothingToChangeLiftsARuling` is expected to fail.
