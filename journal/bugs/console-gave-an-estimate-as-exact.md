# The console gave an estimate as exact

**Found by** following every use of an estimated summary. It was never released.

**How it showed.** A preview's heading and its button gave the estimated count of keys without "about". If the sample had no changed key, the heading said that no key changes. Only a note beneath the totals said that they were estimates.

**Cause.** The template worded both from the totals itself, and so missed the change to `view.Extent`.

**Fix.** The button uses that, and the heading says "about".

**Tests.** `TestAPreviewsHeadingAndButtonSayThatTheyEstimate`.
