# A scan of over 64 spans was not pinned

**Found by** an independent model's test of the clients.

**How it showed.** A user with two prefixes exported 80 spans slowly, and failed as too old.

**Cause.** Many spans are pinned by their hull, to keep the pin small. The hull took in keys outside the user's rights.

**Fix.** If the hull is denied or too old, the exact spans are pinned.

**Test.** `TestScanOfManySpansIsPinnedWithinTheRights`.
