# An undo is refused beside a rewind that has run for a whole window (open)

**Found by** the simulator, in one seed of 100,000 (4097871 at `b14c1fb`), with a retention of 1.7 s.

**How it shows.** The undo of a rewind that took part of a transaction is refused: "a later rewind may have switched other writes … and its history is gone". No later rewind had committed that long ago. It works once the other rewind has ended.

**Cause.** A rewind that is undecided may already have chosen its timestamp, and its record says only when it was asked for. So the undo looks at its keys from then on.

**No fix has been tried.** With the default retention it takes a rewind that is stuck for a day. The undo could wait for that rewind, or the record could say when its present attempt began.

**Test.** `TestUndoIsRefusedBesideARewindThatHasRunForAWholeWindow` is expected to fail.
