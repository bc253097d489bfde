# A key's history ended early with no error

**Found by** an independent model's test of repairs, and by a stress test.

**How it showed.** A long history lost its oldest versions when the window moved during the listing.

**Cause.** A later page that was too old was taken for the end.

**Fix.** The first page says where history begins. A listing that needs a second page pins that, and fails as too old if versions go all the same.

**Test.** `TestHistoryIsWholeThoughTheWindowPasses`.

**What it broke.** Two of 400 seeds then failed as "refused in the window": the meta range was out of reach, so the listing had no pin, and it now said that
versions had expired. That answer is right. The simulator judges such a listing as it judged the silent one, and demands every version in the window.
