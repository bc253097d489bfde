# A rewind by tag passed over damage that was pinned

**Found by** an independent model's test of repairs.

**How it showed.** Without `--to`, the rewind began at the first bad write inside the window, though pins held earlier ones.

**Cause.** The search went back only to a single pin that covered all the spans, counting the keys to leave. Ranges judge by all pins together.

**Fix.** The client uses the ranges' own function, `keys.PinnedFrom`, over the keys that the rewind changes.

**Test.** `TestRewindByTagFindsPinnedDamage`.

**The first fix was not enough.** With `--all` and a pin on `invoice/`, no pins cover all the spans, so the search began at the window's edge again, in silence. An independent
model's test of the fixes showed that. One rewind has one time to go back to, so it cannot take those writes. The preview now searches each pin's part of the spans,
and names the keys to rewind by themselves: `TestWiderSpansNameThePinnedDamageThatStays`.
