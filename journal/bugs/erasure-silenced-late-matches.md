# An erasure silenced a record's warning of late matches

**Found by** an independent attempt to break the fixes to erasure.

**How it showed.** After an unrelated erasure, `ebb rewinds 1` no longer said that a match of `--where` had stayed, nor that it could not look.

**Cause.** An erasure removes the expression. That was reported as "too old", which a committed rewind's record passes over in silence.

**Fix.** It is reported as erased, so the record says that it could not look. That costs nothing.

**Test.** Only the finder's case on real processes shows it.
