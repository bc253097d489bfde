# Tests of slow links failed now and then

**Found by** one failure in CI, and then by running 24 copies at once.

**How it showed.** `TestCallsThatTimeOutAreNotCarriedOn` took 35 s in place of 1.4, and a call that had to time out succeeded. Of 24 copies, 11 failed so. Five more took as long, and passed.

**Cause.** The test was older than [the rule that a client waits for an answer that keeps arriving](slow-links-time-out.md), and contradicted it. It asked for a 16 MiB answer with a timeout of 200 ms.
It passed only because its two earlier requests still filled the link, so that the answer began some 25 ms too late. A tick's delay turned that round, and the client rightly waited.
The same rule had blunted the last check: a call behind an unwanted answer now waits for it and succeeds. Those were the five that passed slowly.
[An earlier failure of this test](test-handler-blocks-the-reader.md) had another cause, and mending it had not shown this one.

**Fix.** The test now has two forms. For a client the handler holds its answer until the call has timed out. For a node, which gets no extra time, it answers at once on an empty link.
Both count the bytes that the link carried. Sizes, rates and timeouts are unchanged. 72 copies of 72 passed, 24 at a time.
It fails if the client does not decline, if the node's answers do not expire, or if requests do not. My first draft missed the second of these, since the node asked last and declined as a client does.

**A second cause.** Under the race detector, with eight copies on four busy cores, this and the other tests of slow links failed in 12 runs of 16, with "no answer" or late calls.
I guessed at a handler that blocks its reader again. Stacks taken at the verdict showed nearly every goroutine inside an allocation, even a tiny one: parallel tests had made tens of MiB of buffers, and the collector was holding up whatever allocates.
The goroutine that counts silence does not allocate, so it went on counting. These five tests no longer run in parallel. None of 16 runs then failed, and the package takes 20 s longer.
