# A large transaction across ranges never commits over slow links between nodes (open)

**Found by** an independent model's test of the core, with each link between nodes held to 10 Mbit/s.

**How it showed.** One small key in one range and 15 MiB in another failed after a minute, and ranges changed leaders on the way. The same bytes in one range committed in 14 s.
At 15 and 20 Mbit/s it took 27 s or more, and failed once. At 30 and 50 it took 9 and 6 s.

**Cause.** No try may commit more than 10 s after it was sent. That is what lets a caller with an unknown outcome stop waiting, and what keeps an abandoned write from landing behind a rewind.
In one range the check comes before the copying. Across ranges it comes at the commit, after the other ranges' parts have been sent and replicated. Each new try copies everything again.
The saturated link also makes its sender look slow, so it hands its leaderships over, which ends some tries sooner.

**Not fixed.** These were weighed, and none was built.

| Option | Why not |
|---|---|
| Let the coordinator renew the try's date | It cannot know that the caller still waits, so a write could land long after an unknown outcome. That trades a failed call for a wrong answer. |
| Allow more time by size | Every range would have to remember retries and rewinds for as long, and the promised 10 s would go. |
| Let a new try take over the last one's locks | Right, but it changes how a transaction applies once, for links far below those of any cluster that we know of. |

**Test.** `TestLargeTransactionAcrossRangesFailsOverSlowLinks`, expected to fail. It needs root and `-tags long`.
