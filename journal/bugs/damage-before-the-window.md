# A repair did not mention damage from before the window

**Found by** an independent model's test of the console.

**How it showed.** A tag wrote for 90 s under a retention of a minute. Its rewind said that it took back all 38 transactions, while 19 keys still held bad values.

**Cause.** The search for a tag's first write uses the index of changes, which ends at the window's edge. Such damage cannot be repaired, since the good
values are gone, but the version in force still carries the tag.

**Fix.** A preview by tag scans for the keys that as of T held a chosen write from before the history kept, and warns of them (`client/expired.go`). It takes the ten minutes before the window first, then a day, then the rest,
so the time filter of each block spares the first steps most of the data. After two seconds it stops, and says how far back it got.

| Option | Why not |
|---|---|
| Always scan to the end | A preview's time would follow the data, and not the damage. |
| Warn when the first write is near the edge | It misses a deploy that paused. |
| Collection records the tags that each range leaves at the edge | It would make the answer quick at any size. But tags are unbounded, and each snapshot, split and upgrade would need a scan to make the record. Not built. |

**What it cannot see.** A bad deletion, and a bad write that has since been added to or replaced, leave no version behind. Nor does one whose value a rewind has since restored: that version has the rewind's tag, and
recording the writer's too would be a new stored form. `TestOldDamageThatARewindRestoredGoesUnmentioned` is expected to fail.

**What the first fix missed.** With no chosen write in the window, the rewind ended as not found before it looked. That error now names pinned and older damage (`TestRewindThatFindsNothingNamesOlderDamage`).

**Test.** `TestDamageBeforeTheWindowIsMentioned`.

**Cost.** In a cluster older than its window, a preview by tag reads its spans for up to two seconds, beside its other work.
