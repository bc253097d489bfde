# A repair does not mention damage from before the window (open)

**Found by** an independent model's test of the console.

**How it showed.** A tag wrote for 90 s under a retention of a minute. Its rewind said that it took back all 38 transactions, while 19 keys still held bad values.

**Cause.** The search for a tag's first write uses the index of changes, which ends at the window's edge. Such damage cannot be repaired, since the good
values are gone, but the version in force at the edge still carries the tag.

**Options, none of them built yet.** Scanning every key at the edge is exact, but makes a preview's time follow the data and not the damage. Warning when the
first write is near the edge misses a deploy that paused. Having collection record, for each range, the tags of the versions that it leaves at the
edge is exact enough and cheap to ask, but is a new stored form.

**Test.** `TestDamageBeforeTheWindowGoesUnmentioned` is expected to fail.
