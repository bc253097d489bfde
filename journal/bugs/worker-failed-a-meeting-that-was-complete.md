# A drill's worker failed a meeting that was complete

**Found by** CI, in `TestAFailedWorkerReleasesTheOthers`. It failed about once in 20,000 runs.

**How it showed.** `Join` returned "waiting for 1 of the 3 workers: worker 1 gave up", though all three had come. In a real drill the worker would have stopped one step early, with the right reason.

**Cause.** `Meet` scanned the roll, and then read the key `failed`. Between the two, the last worker could arrive, leave and fail. The old roll was then judged with the new failure.

**Fix.** It reads the failure first, and a whole roll wins. A worker that fails after a meeting has seen the whole roll, so whoever sees that failure then sees the whole roll too. A meeting that is complete at the first look costs one more get.

**Test.** `TestAFailureAfterAMeetingDoesNotFailIt` puts the other worker's meeting and failure just before the get.
