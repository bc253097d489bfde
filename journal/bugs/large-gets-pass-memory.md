# Gets of many large values take a node past its memory (open)

**Found by** an independent model's stress test.

**How it showed.** Sixteen callers each got 11 values of 4 MiB, and a node of 256 MiB peaked at over 600 MiB.

**Cause.** A get reads up to 48 MiB on each of eight tasks, and asks for room only when its answer is to be sent.

**What a fix needs.** Either a get takes room from the connection's budget as it reads, or it is paged as scans are. Neither has been tried.

**Test.** `TestLargeGetsPassTheMemoryLimit` is expected to fail.
