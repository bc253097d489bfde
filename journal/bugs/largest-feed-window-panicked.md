# The largest window made a feed panic

**Found by** an independent test of the clients.

**How it showed.** `Client.Feed` with `WindowBytes: math.MaxInt` crashed its caller at once.

**Cause.** The reader doubles the limit, which overflowed. It then looked for a commit to drop, past the end of the window.

**Fix.** The option is capped at a quarter of the largest integer.

**Test.** `TestFeedTakesTheLargestWindow`.
