# A span delete spared the keys that its transaction wrote

**Found by** an independent model's test of the public documents.

**How it showed.** `del-prefix n/ add n/a 5` on 100 left 105, and a put before the deletion survived it.

**Cause.** A branch is a set of writes, not a sequence, and a span delete passes over the keys that the branch names.

**Fix.** A branch whose result would differ from reading it in order is refused, as one that writes a key twice already is. A put after the deletion works as before. Applying writes in order would have changed how stored log entries apply, for a put that has no effect.

**Test.** `TestSpanDeleteActsInOrderOrIsRefused`.

**Cost.** A program that put first and deleted the span afterwards must swap the two. Two of the project's own tests did.

**What the first fix broke.** Nodes made the check too, so a rolling upgrade stopped programs built on the released client, whose comment allows that order: 1,360 refusals
in an independent model's test of the upgrade. I had swapped the project's own uses, and so saw nothing. Only the new client checks now, and such a program meets it when it is rebuilt.
