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

**What lies beneath an add or a rewind.** The scan at first looked only at the version in force at T. So it passed in silence over a bad write that had since been added to, or that a rewind had restored.
It now follows each value down to the writes that it rests on (`query/held.go`). If the add or the rewind is itself older than the history kept, its version is all that is left, and the preview counts the key as one that it cannot check.

| Option for naming those writers too | Why not |
|---|---|
| A rewind's version records the writer of what it restores | A new stored form that covers neither adds, nor restored sums, nor anything that the released builds wrote. |
| Collection keeps each writer of a sum | A balance gains a tag with each deploy, so any bound is soon passed, and each account would be rewritten by each pass. |

**What it cannot see.** A bad deletion from before the history kept leaves no version behind.

**What the first fix missed.** With no chosen write in the window, the rewind ended as not found before it looked. That error now names pinned and older damage (`TestRewindThatFindsNothingNamesOlderDamage`).

**Warnings that seemed to disagree.** With two tags, one of them past the window, a preview named that tag's old write, and also said that the filter chooses no write with it. The second now says "after the time to go back to".

**Tests.** `TestDamageBeforeTheWindowIsMentioned`, `TestOldDamageBeneathARewindOrAnAddIsMentioned`, `TestOldWritesThatAValueRestsOnAreFoundOrDoubted` and `TestWarningsOfATagPastTheWindowAgree`.

**Cost.** In a cluster older than its window, a preview by tag reads its spans for up to two seconds, beside its other work. For a sum it reads the key's adds in the window, so a busy ledger takes all of that time. A ledger older than its window always has keys that cannot be checked.
