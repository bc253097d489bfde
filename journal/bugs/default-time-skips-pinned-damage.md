# A rewind by tag passed over damage that was pinned

**Found by** an independent model's test of repairs.

**How it showed.** Without `--to`, the rewind began at the first bad write inside the window, though pins held earlier ones.

**Cause.** The search went back only to a single pin that covered all the spans, counting the keys to leave. Ranges judge by all pins together.

**Fix.** The client uses the ranges' own function, `keys.PinnedFrom`, over the keys that the rewind changes.

**Test.** `TestRewindByTagFindsPinnedDamage`.
