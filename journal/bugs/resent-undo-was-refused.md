# A resent undo was told that nothing had started

**Found by** reading, during [a fix to what an undo's record shows](settings-named-left-prefixes-to-any-user.md). No release has the bug.

**How it showed.** An undo with a token committed. Its rewind had left some keys. The same request then got `conflict`, with "the token has already started rewind 2, which has another plan; nothing was started".

**Cause.** Since [an earlier fix](resent-rewind-was-judged-by-new-settings.md), a node compares the record's left keys with those that the request names. An undo's request names none.

**Fix.** An undo counts as asking to leave what its rewind left.

**Cost.** None.

**Tests.** `TestResentUndoIsFoundWhateverItsRewindLeft` and `TestAPlanMeansTheSameToNodesOfBothReleases`.
