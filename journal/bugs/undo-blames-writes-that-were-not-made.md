# An undo blamed later writes that nobody had made

**Found by** an independent model's test of a billing service repaired by the manual.

**How it showed.** A payment rightly stayed off, because its invoice's request had been sent again. The reason given was "later writes in invoice/", where there were none.

**Cause.** `Account.Holding` has the prefixes through which transactions are held, both by a later write and by building on a transaction that
stays off. The sentence knew only the first. Adding the second reason to its end did not help, since it still named the prefix as written.

**Fix.** The sentence gives both reasons, and then the prefixes as the keys that hold them.

**Test.** `TestAnUndoBlamesNoWritesThatWereNotMade`, in `cmd/ebb`.
