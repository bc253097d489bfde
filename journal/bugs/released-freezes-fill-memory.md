# Released freezes filled every replica's memory

**Found by** an independent model's stress test.

**How it showed.** After 600 freezes of 9,000 keys had been released, idle nodes of 256 MiB held 1.3 GiB, and a split stopped two of them.

**Cause.** A range keeps a released freeze until it would have expired, so that a late copy cannot bring it back. It kept all its spans too.

**Fix.** It keeps only the name and the times. A release wins over any copy, whatever its keys, so the spans decided nothing. Records of earlier builds are cut down as they are read.

**Test.** `TestReleasedFreezeKeepsNoKeysAndStillWins`. In the finder's case the nodes held 187 MiB at most, and the split was instant.

About 100 bytes stay for each released freeze until its expiry. They used to stay until the range's next freeze, and now also go when its threshold rises (`TestExpiredFreezesGoWhenTheThresholdRises`).
A range that nobody writes or freezes again keeps its last few.
