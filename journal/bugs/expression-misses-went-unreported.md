# A rewind by an expression left matches in force without a word

**How it showed.** `rewind --where` judges once and rewinds a list. A match that committed while a person read the preview stayed, and the rewind reported success.
With `--to`, earlier matches stayed too, where a filter of tags would have warned.

**Cause.** The list forgot how it was made. To the preview and the record it was any list of ids.

**Fix.** The list carries its expression and the stretch of time that was judged, in its reference too, and the rewind's record keeps them. No marker does.
The preview judges both sides of the stretch, and the record judges from its end to the commit. Both count only what is still in force, so the warning ends with the second repair.

**Test.** `TestMatchesOutsideANarrowedListAreReported`.
