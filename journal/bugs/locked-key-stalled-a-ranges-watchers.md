# One locked key stopped every watcher of a sound range

**Found by** an independent test of the clients. 0.4.0 has it too.

**How it showed.** A range lost its majority amid transfers, which left keys locked in a sound one. Someone watched those, and that node's watchers of the sound range's other keys got nothing until the outage ended.

**Cause.** A node asked each range one question for all its watched keys, and took no answer for silence of them all.

**Fix.** It also asks for each stalled watcher's own keys, 16 spans at a time in each range. One that is answered catches up and goes on.
Remembering only the silent keys would let [a crowd of resuming watchers](dead-range-held-up-other-watchers.md) use up the turns again.

**What that missed.** An independent test of the fix locked 1,000 keys, each with its own watcher. In its one run, 14 of 20 watchers of other keys had heard nothing 20 s after a write. The silent spans held all 16 places. No event was lost.
If a range has more than 16 stalled spans, the node now first asks it which of those keys have been locked for over half a second, and gives their watchers no place.
On five processes with 1,000 locked keys, 3 of 20 other watchers heard a write within 20 s without this. With it, all had heard 21 ms after the last write.
More places would only raise the number that it takes, and send as many questions to a range that is down.

**Cost.** Such a watcher still pauses for a few seconds. A range that is down gets up to 16 more questions from a node every 2 s, and its watchers may resume a second later.
The question takes a field in a request and one in its answer. A node of 0.4.0 ignores it, and the watchers are then asked for in turn.

**Tests.** `TestALockedKeyStallsOnlyItsOwnWatchers`, `TestManyLockedKeysStallOnlyTheirOwnWatchers`, `TestRangeNamesTheKeysThatHaveLongBeenLocked`.
