# A span delete spared the keys that its transaction wrote

**Found by** an independent model's test of the public documents.

**How it showed.** `del-prefix n/ add n/a 5` on 100 left 105, and a put before the deletion survived it.

**Cause.** A branch is a set of writes, not a sequence, and a span delete passes over the keys that the branch names.

**Fix.** A branch whose result would differ from reading it in order is refused, as one that writes a key twice already is. A put after the deletion works as before. Applying writes in order would have changed how stored log entries apply, for a put that has no effect.

**Test.** `TestCheck`.

**Cost.** A program that put first and deleted the span afterwards must swap the two. Two of the project's own tests did.
