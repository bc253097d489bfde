# A rewind counted keys that it did not alter

**Found by** trying other stores' reported faults on Ebb.

**How it showed.** One key changed while 1,000 entries of a queue came and went. The preview and the result said that 1,001 were restored, with examples of `(absent) -> (absent)`.

**Cause.** "Restored" meant written since, and existing or not as before. No values were compared. Filtered rewinds and undos did the same.

**Fix.** Such keys have their own count, `unchanged`, and are no examples. `--changes` still lists them, for their discarded writes, and the prompt still asks if writes are all that goes. The newest value is copied before the walk down the key and compared at its end, so the usual case needs no further seek. A hash in each link of a chain would have cost every planner 8 more bytes a write.

**Tests.** `TestKeysThatEndAsTheyWereAreNotCountedAsRestored`, and both models, which now count them apart.
