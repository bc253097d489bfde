# Snapshots on a slow link starved each other

**Found by** an independent test of the core.

**How it showed.** A replacement node had a sound link of 8 Mbit/s. After 223 MB had been sent for 64 MB of data, none of 16 ranges was rebuilt.

**Cause.** A receiver abandons a snapshot that has had no piece for 10 s. Fifteen snapshots took turns on the link, so each waited longer than that. All were dropped, and offered again at once.

**Fix.** Each time a snapshot is abandoned, the receiver halves the number that it takes at once. Each that arrives adds one. Waiting longer for a piece would only have moved the threshold, and would keep a dead sender's place for longer.

**Cost.** After a sender dies, the next few copies run fewer at a time. One piece of 1 MiB must still cross in 10 s.

**Test.** `TestSnapshotsThatShareASlowLinkArrive`.
