# A feed that was cut short passed for complete

**Found by** an independent test of the clients.

**How it showed.** Python and TypeScript read `feed(until=T)` through nginx, and the node was killed. Both ended without an error after about 30 of 144 changes.

**Cause.** They took a response's clean end for the feed's. nginx speaks HTTP/1.0 to the node, where any close is a clean end.

**Fix.** Only the watermark at `until` ends a feed. After any other end the client resumes. A node repeats that watermark for a feed that starts there, which used to get an empty response.
Streams also carry `X-Accel-Buffering: no`, so that nginx passes each line on at once. Listings, batches and single answers already said when they were complete.

**Cost.** At a node of 0.4.0, a new client's feed from the cursor of its own last watermark fails as `unavailable`.

**Tests.** "behind nginx" in `test/clients`, and `TestFeedFromItsEndRepeatsTheWatermark`.
