# A fix wrote the keys that it said it left

**Found by** independent tests of fixes and of rights, on release 0.6.0.

**How it showed.** A live restore of one tenant set another tenant's counter back, and numbers were issued twice. A set and a revert did the same, and a restore deleted rows of an outbox. No listing had those writes. A limited user could aim a set at keys that it might not write.

**Cause.** A fix watches the hull of its keys in each range, and plans again every watched key that changes. The hull was cut down to the fix's spans together with the left keys, which only a draft needs, since it may have read them. So a left key was planned as the fix's own if it lay between two of those and was written meanwhile. The storms missed it, because nothing judged the one counter that they drew from.

**Fix.** Only a draft watches left keys, and a draft never stages one. The ranges no longer trust the plan. Each piece brings the part of the job's spans that concerns it, and a range refuses a version outside them. That voids the plan and fails the job.

**Options that lost.** A range could check its staged keys against the fence, but a draft's fence covers left keys, and the last pieces come after it. All the spans could go with every request, but a fix may have 100,000.

**Cost.** A piece carries a span or a few more, which are not logged, and its range makes one binary search for each key. A node of 0.6.0 ignores the field, so the check needs no gate. A fix that such a node coordinates still has the bug.

**Tests.** `TestFixLeavesTheBusyKeysAmongItsOwn` and `TestRangeRefusesAPlanThatWritesALeftKey`. `TestFixesInStorms` now keeps counters and left keys busy among those that it fixes, and finds the bug at its first seed.
