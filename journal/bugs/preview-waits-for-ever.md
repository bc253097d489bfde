# A preview that needed a dead range never ended

**Found by** an independent model's test of the clients.

**How it showed.** `ebb undo --timeout 5s` said "Counting what would change" for minutes, and named no range.

**Cause.** The node gave up after 20 s, as unavailable. The client's router took that for a reason to ask again, the node started over and said that it was at work, and each such answer gave the client a new timeout.

**Fix.** The node reports it as a setback beside "at work". A client that has waited for its timeout returns that, with the range's name. Older clients go on asking.

**Cost.** The wait is the node's 20 s even if the timeout is shorter.

**Test.** `TestPreviewThatNeedsADeadRangeEnds`.
