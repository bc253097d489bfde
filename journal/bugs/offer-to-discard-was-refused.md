# The offer to discard good transactions could be one that is refused

**Found by** a test that follows all printed advice.

**How it showed.** A rewind of one prefix offered `--dependents undo`, and said what that would discard. The command was refused, since those good transactions had also added to a total outside the prefix.

**Cause.** The offer was previewed for its count, but that preview's refusal was not looked at.

**Fix.** The offer is widened to the keys that the refusal names, and counted again. If it cannot be widened, it is not made.

**Tests.** `TestAdviceOnRandomIncidentsRunsAndLosesOnlyWhatItSays`.
