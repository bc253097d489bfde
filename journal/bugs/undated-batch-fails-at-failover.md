# An undated batch failed its puts at a failover

**Found by** an independent test of [the dating of plain HTTP writes](../dating-plain-http-writes.md), which had caused it. No release had it.

**How it showed.** A `/v1/batch` of 12 puts without `Ebb-Sent` went to a healthy node as another was killed. Four were refused as "sent too long ago" for 10 s and then failed, though their caller was waiting.

**Cause.** A new leader refuses a write dated before it took over, so the node needs a later acknowledgement from the caller. It got one by sending a byte of the status line early, which is impossible once a batch's first line is out. That limit was known, and wrongly thought to be rare.

**Fix.** The batch sends a space before its next line, and waits for that to be acknowledged. An empty line would break callers that parse each line. Holding back all lines until the end would make every call as slow as the slowest.

**Cost.** A line of an undated batch may start with spaces, which JSON allows.

**Test.** `TestUndatedBatchOutlastsAFailover`.

## A slow reader

**How it showed.** An independent attempt to break that fix read a large answer slowly, and 6 puts of 20 were refused at a failover. 0.4.0 applied them all.

**Cause.** A caller counted as present only once it had acknowledged every byte, and a write that waited for room kept the node from looking.

**Fix.** The node notes how many bytes have left its machine. Once more than those are acknowledged, the caller was there after that look. Marking the offset of each write would not do, since a new byte waits behind megabytes in the socket's buffer.

**Cost.** One system call for each look at a backlog. Only Linux gives the two counts, so on macOS the backlog must still drain.

**Test.** `TestCallerThatReadsABacklogIsHeard`.
