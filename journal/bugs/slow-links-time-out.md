# Exports, imports and large puts failed over sound, slow links

**Found by** independent models' tests of transactions and of the clients.

**How it showed.** An export failed at 30 Mbit/s and under, an import at 8, and a put of 4 MiB at 3 whatever its timeout. The link was full throughout.

**Cause.** A scan kept 16 pages in flight and an import 8 MiB. Each had 3 s from when it was asked for, was withdrawn half sent, and went to the end of the queue.
A write was dated before it was queued, and is refused 10 s after its date.

**Fix.** Three changes, none of which is enough alone.

| Change | What it mends | What it leaves |
|---|---|---|
| Scans and imports keep in flight what arrives in 2 s, starting from four messages | The queue, the node's memory behind it, and room for a retry | One message that takes over 3 s |
| A client's read is not charged while answers arrive, unless they are those of much later calls. The node keeps an answer until the client declines it | Large values, and many callers on one link | Writes |
| A client's long write is timed and dated from its last chunk, by fields that follow its encoding | Writes that take over 10 s to send | |

The new date is taken only if the caller still waits, and otherwise the write is withdrawn. So it says what the first date said. A node never renews one, since it may be writing for someone else.
I first took the date from the client's clock as it stood, forgetting that it moves only with responses, and an upload has none. So the client asks for the time twice a second meanwhile.
Not charging any call on a busy connection was simpler, but a read from a stuck replica would then never move on.

**Cost.** A scan or an import takes a few round trips to reach its full width. A call without a deadline can outlast the client's timeout while its bytes move.

**Test.** `TestAnswersThatKeepArrivingDoNotTimeOut`, `TestALongWriteIsTimedAndDatedFromItsEnd`, `TestALongWriteGetsANewDateOnlyWhileItsCallerWaits`, `TestTheLimitFollowsTheLink` and `TestNoBatchWaitsLongOnASlowLink`.
