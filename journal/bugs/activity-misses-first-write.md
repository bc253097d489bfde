# Beside a pin, `activity` missed earlier writes

**Found by** an independent model's test of repairs.

**How it showed.** It named a later write as a tag's first, and printed a rewind that began there.

**Cause.** It tried again only once, from the time that the first range to refuse had named. If that range was pinned, the others refused again.

**Fix.** It goes on until no range refuses.

**Test.** `TestActivityBesideAPinCountsEarlierWrites`.
Its first form ran ten charts against one write, which left the window of 8 s on a starved machine. Each round now has a write of its own, and a slow round is repeated.
