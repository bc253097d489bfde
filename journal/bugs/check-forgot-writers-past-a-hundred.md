# Past a hundred writers, a check froze no new one

**Found by** an independent check of a record of requests, and an independent test of rights.

**How it showed.** With 100 earlier writers of two breaks each, two new ones took turns, broke a check ten times each, and were never frozen. Separately, one user with a tag for each job used up the 64 freezes of the checks' owner. No other check could freeze then, and nor could root.

**Cause.** A new writer took the place of the one with the fewest breaks, which was always the other new one. A check's freezes counted as its owner's.

**Fix.** A check names 1,000 writers. Past that it forgets those whose last break is oldest, among the tags of the user who has most, and warns that it has. So a writer's count is lost only if hundreds of other tags break the check between two of its own breaks. Each check may freeze 256 tags of each user, apart from its owner's 64.

Letting a new writer inherit the count of the one that it replaces would miss nobody, but would freeze a good writer at its first break. A record for each writer would let anyone who can write fill the meta range.

**Cost.** A broken check's record can reach about 200 KB, and is written every second until it is cleared. A freeze's record names its check, from cluster version 7.

**Tests.** `TestCheckFreezesWritersAfterAHundredOthers`, `TestOneUsersTagsHideNoOtherWriter`, `TestOneChecksFreezesLeaveRoomForOthers`.
