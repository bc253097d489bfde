# A new cluster's horizon began in 1970

**Found by** one failure of `TestKeyOutlivesAShortRetention` on a loaded machine. 236 further runs passed. Status had also once said that collection was 57 years behind, which this probably explains.

**How it showed.** A new cluster of one node kept a write's history for over a minute, with a retention of one second. Its answers were right. It would never have collected history, purged an erasure or expired a backup.

**The wrong guess.** A range whose threshold stopped exactly at its last write never raised it again, so a pinned read of that moment was served for ever. Forcing that coincidence gave the same symptom, and it is fixed too. But it needs two times to agree to the microsecond. To see how close they come, we added 35 ms to every sync of the log. They never agreed, and the test failed all the same, in 11 runs of 60. Without the delay it failed in none of 60.

**Cause.** A node's clock counts from zero until cluster time is set. A lease is bounded by the clock's ceiling on disk, so for one sync after that the bound is still from 1970. A current read is dated no later than the bound. If the read that seeds the cluster's records fell into that sync, the horizon and paced time were stored as a few seconds, and they may move only twice as fast as the clock. After a full stop, a read was dated in the same way at the time of the stop.

**Fix.** A current read is never dated before its node's clock was set, so it waits for that sync. This covers every record that takes the present from a read, such as a pin's expiry or an audit entry. We did not withhold the lease itself, which would also delay writes that are stamped rightly. The meta leader redates a window that was seeded so, by the time for which the cluster has run. With the delay, the test then passed 120 runs of 120.

**Tests.** `TestFirstReadsAreOfThePresent`, `TestWindowThatBeganIn1970CatchesUp`, and a script in `internal/kv/replica/testdata/ranges.txt`.
