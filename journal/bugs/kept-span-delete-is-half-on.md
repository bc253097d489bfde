# A span delete that was reported as kept was half on

**Found by** an independent model's test of whole transactions, with random histories.

**How it showed.** After an undo with `cut`, a span delete was listed as kept off. Its record had come on, though, and a later repair kept a bad value because of it.

**Cause.** `cut` decides the record of a span and the deletions that it made apart. The record was then shown to a key whose own deletion was off, as building on what lay beneath.
And the count of cuts ignored the record.

**Fix.** A key's own deletion stands for the span delete there, however the two are switched. The record counts as one more write of its transaction, so one that ends otherwise than its deletions is listed as cut.

**Tests.** `TestASpanDeleteHoldsNothingWhereItsDeletionIsOff`. The model is corrected too, but the planted fault survived the property test. The model's own invariant that a write rests on what it read leaves out the record at such a key, where the deletion is checked in its place.
