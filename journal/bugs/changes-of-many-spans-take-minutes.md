# Listing the changes of a preview with 100,000 spans took minutes

**Found by** the test of limits in pairs, with 100,000 spans in 256 ranges.

**Cause.** A node keeps no promise to remember a plan, so each question carries all its spans. A question about changes carried them twice, and its answer ended with the first range.

**Fix.** An answer is filled from as many ranges as it takes, up to 3 MiB. The question gives the stretch to list as one span, which nodes of the second release accept too.

Naming the plan by a digest would spare the spans altogether. But it needs a new request, and a second way to check rights.

**Tests.** `TestAPageOfChangesIsFilledFromManyRanges`. `TestLimitsInPairs` now lists every change, and that pair takes 13 s in all for three callers.

**Cost.** The first changes of a long listing come later.
