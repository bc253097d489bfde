# A node that was told to stop cut off an etcd write, which was applied

**Found by** an independent model's check of recorded requests against the promises.

**How it showed.** A put that needed 5 s got gRPC's own `Unavailable` 3.6 s after SIGTERM. Some clients send a write again after that.

**Cause.** The node waited 3 s for its calls, and then closed their connections.

**Fix.** It waits 15 s, as long as a call without a deadline lasts. It then interrupts those that are left, and lets each say whether it may have written.

**Cost.** A node with such a call takes up to 15 s longer to stop.

**Test.** `TestAStoppingNodeAnswersEveryCall`, in `test/etcd`.
