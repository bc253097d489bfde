# The undo of a fix advised a listing that was refused

**Found by** the first run of a test that follows all printed advice.

**How it showed.** `ebb undo` of a fix says how to list the good transactions that relied on it. That command, with `--doubtful`, failed with "1 is a fix, which lists only its changes and its conflicts".

**Cause.** The search follows an undo back to its first repair, to learn when the switched writes began, and took that for a rewind.

**Fix.** For a fix they began at its commit.

**Tests.** `TestAdviceOnRandomIncidentsRunsAndLosesOnlyWhatItSays`.
