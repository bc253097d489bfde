# Rewinds never settled on a full disk, and held their history for ever

**Found by** an independent model's reading of [bad disks](../bad-disks.md), and then shown in the simulator.

**How it showed.** Rewinds brought back more than the disk could lend. The threshold passed them, and they stayed unsettled with the disk full. Only deleting their keys helped.

**Cause.** There were two. Settling is meant to store what fits, have the history beneath that collected, and go on. But a later marker over the same keys held that history, so nothing came back.
And even under one marker it collected only in its first round: it then remembered that it had lacked room at this threshold, and took no step that would ask again. We found that only when the first fix did not pass its test.

**Fix.** A disk that is short stores the versions of the overdue markers from the newest down. Those hide the earlier markers' as a user's write would, so these store nothing and hold nothing. Storing anything forgets the lack of room.

**Tests.** `TestLargeRewindSettlesOnAFullDisk` and `TestStackedRewindsSettleOnAFullDisk`.
