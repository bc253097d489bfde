# Two sentences promised more of restores and erasures than is so

**Found by** a review of the documents against the promises, which raised three points.

| Point | Verdict |
|---|---|
| A restore printed "To take it back" before a rewind that leaves keys which have been overwritten since. | The sentence was wrong, and now says so. The rewind is right, since the alternative discards good writes. It may also be refused for lowering a counter. Turning that guard off would issue numbers twice if the counter has had adds since. |
| The limits said that erased bytes stay in backups "until they expire", and by default none do. | The sentence was wrong, and now names `--keep`. The bytes still stay. Removing them means rewriting finished backups, which was not tried. |
| A write that a restore overwrote cannot be sent again with its idempotency key. | Left as it is. A key promises that its write applies once, whatever overwrites it later. Applying it again would let a queue bring the damage back. |

Only wording changed, so there is no test.
