# A put drew a block of numbers from a deleted counter

**Found by** asking of each kind of write what its sender believes that the counter holds.

**How it showed.** A counter stood at 3 when an administrator forced its deletion. A service that counts by compare-and-set read it as absent, and put 10 to number a batch of ten invoices.
The put was accepted, so numbers 1 to 3 were issued twice. Over etcd's protocol, which has no add, that is the only way to draw.

**Cause.** [The rule](../declared-counters.md#one-rule-for-deletions) let a put through if it passed the kept number. That assumed that a put draws one number. It draws all those between what its sender read and what it writes.

**Fix.** Only a forced put is accepted on a deleted counter. `ebb add KEY 0` brings the key back, and the service then reads the right number.
Refusing only a put with a condition on the key, as for [an add](function-drew-from-a-deleted-counter.md), would miss a sole writer that reads first and puts blindly.

**Test.** `TestADeletedCounterGoesOnFromItsNumber`.
