# A pinned rewind was too old if the keys that it left lay inside its spans

**Found by** an independent model's test of the clients.

**How it showed.** All of `a/` but `a/counter/` was pinned. Past the window, a rewind of `a/` that left the counter was recorded and then failed, unless it came straight after its own preview. A preview with two tags failed too.

**Cause.** [The earlier fix](repair-by-tag-refused-beside-pins.md) let the job do without a pin of the left keys. But four searches for anything to rewind still read all of the spans.

**Fix.** Each looks first in the keys that may change. Only if it finds nothing does it look in the left ones, where lost history means no match.

**Test.** `TestNoSearchOfARewindNeedsItsLeftKeysPinned`.
