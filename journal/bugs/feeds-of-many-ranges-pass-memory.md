# HTTP feeds of large values in many ranges pass the memory limit

**Found by** an independent test of the clients.

**How it showed.** Each of 64 ranges had a value of 4 MB, overwritten once. Eight HTTP feeds caught up at a node of 256 MiB. Its peak went from about 205 MiB to 364 with three nodes, and to 327 with six.
Eight loops of scans stayed within 209 MiB. No node crashed, since nothing enforced the limit.

**Cause,** by reading. A node counts a feed as one window of 4 MiB. But `PollVersions` has up to 32 requests under way, and each page here has a value and the one before it, 8 MB.
[The earlier fix](http-feeds-pass-the-memory-limit.md) left those pages uncounted.

**Fix.** It is open, and none was tried. Fewer requests at once would lower the peak, and slow every feed of a large cluster. A bound needs a poll to reserve room for its pages before it asks.

**Test.** `TestHTTPFeedsOfLargeValuesInManyRangesPassTheMemory` is expected to fail. It has real processes, and the tag `long`.
