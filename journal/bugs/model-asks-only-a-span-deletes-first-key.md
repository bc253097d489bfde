# The model asked only a span delete's first key whether a later rewind had overruled it

**Found by** the simulator, in about one seed of 40,000 (4030385 at `b14c1fb`).

**How it showed.** An undo counted one transaction fewer than the model. The two had parted three rewinds earlier, unseen: an undo with `cut` had left a span delete on, and the model had switched it off.

**Cause.** With `cut`, all that a span delete passes over is one write, and a later rewind holds it if it has the last word in any key. The model says so, and does so for writes that return. For those that leave it asked only the first key. The store was right.

**A wrong guess.** I first looked for a record that collection had dropped.

**Fix.** The model asks every key. This changes a checker, and makes it neither looser nor stricter.

**Test.** A story in `TestStories`. `TestAnUndoThatCutsRevivesNoKeyBeneathASpanDeleteThatStays` holds the store to the same rule.
