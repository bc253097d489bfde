# A late piece of a fix stays staged (open)

**Found by** one of 300 runs of `TestLookupsEqualScansInStorms`, which waited a minute for a lookup that scans nothing. No answer is wrong.

**How it shows.** A node was paused while it staged a fix's versions. Others did its work, and the fix committed and settled. The node then woke and sent its pieces.

**Cause.** A range forgets a fix once that has settled, so it takes a late piece for the start of a new one. No fence will claim it, and it goes only after its plan has expired, an hour after it began. Until then it takes room, and its rows' stale postings are not tidied, since a staged version might bring them back.

**A wrong guess.** I took the wait for five minutes, which is that of a rewind's pieces.

**Fixes considered.** None was built.

| Idea | Why not |
|---|---|
| The coordinator drops the fix's pieces after the commit | A piece can come later still. |
| A range remembers its settled fixes until they expire | It needs a new stored record, and misses a range that the fix did not change in the end. |

**Test.** `TestLatePieceOfAFixKeepsLookupsScanning` is expected to fail.
