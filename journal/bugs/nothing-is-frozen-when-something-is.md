# The console said "Nothing is frozen" to a user who may not see the freeze

**Found by** an independent model's test of the console.

**How it showed.** A user with only `history` read "Nothing is frozen." beside a freeze of the keys. One with `rewind` over half of them saw
it as covering that half, with a Release button that was then refused.

**Cause.** A node lists freezes as far as the user may write or rewind, and said nothing of having trimmed one. The page took the list for the whole.

**Fix.** A trimmed freeze is marked `Partial`, as a rewind's record is. The console and `ebb freeze` say so, and offer no release. Only a user who
can see every freeze is told that there is none.

**Test.** "tells a user with some rights that there is more", in `test/console/truth.test.js`.
