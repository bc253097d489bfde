# A rewind without a time was refused as too old, after one try of its pin was lost

**Found by** the simulator, in seeds 701889 and 702385. They stopped failing before anyone had traced them, and an independent reading of the documents asked why.

**How it showed.** "Refused in the window": the client chose the time itself, and the cluster then called it too old.

**Tracing it.** A seed replays only on its own commit. I built every fourth commit since the simulator first sent such rewinds, and both seeds fail at `60ebc94`.
My guess had been the pin that took over a second to grant, which `eda5b7d` mended. It was wrong: both pins were answered within 400 ms.

**Cause.** In both, the search began from a time that had left the window, and the first try to pin it was interrupted. The second was refused as too old, which should have made the search begin later.
But the router reports any refusal after a try in doubt as an unknown outcome, so the search went on unpinned. The ranges still had the history, and gave a time that the job could not hold.
Searching up to three times later hid that from a start. A preview has no such loop.

**Fix.** A reader's pin has a name that is used once, and expires, so nobody needs to know whether a lost try applied. If it is too old or denied, the router says so. A pin of many spans then also falls back from their hull to the spans themselves.

**Test.** `TestPinIsRefusedPlainlyAfterALostTry`.
