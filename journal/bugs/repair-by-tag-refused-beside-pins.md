# A repair by tag that left some keys was refused as too old, though it had found its own time

**Found by** the simulator, in three seeds of 60,000 (4006369, 4028737 and 4054433 at `b14c1fb`).

**Causes.** The client searches for the tag's first write as far back as pins reach, and the node then takes a pin of its own. The two disagreed twice on what is enough.

- The client counted a running rewind's pin, which has no end. The node lets only a named pin stand in for the left keys' history.
- The client wanted the keys to rewind pinned. The node, and the preview's search for mistyped spans, wanted all the spans, with any left keys inside them.

**Fix.** The search ignores rewinds' pins. Left keys need no pin, wherever they lie. A preview that cannot read them does not warn of spans that match nothing.

**Tests.** `TestSearchForToIgnoresARewindsPin` and `TestLeftKeysInsideTheSpansNeedNoPin`. The three seeds pass.

**What the fix missed,** as an independent model's test of the clients showed. The console's preview holds a pin for 15 minutes, which the search still took for a lasting one. A plan that leaves keys now goes only by named pins (`TestSearchForToIgnoresAPreviewsPinIfKeysAreLeft`).
