# A listing could say that a rewind had committed before the timekeepers knew

**Found by** going through every answer that tells of a commit. Release 0.3.0 had the same gap in its announcements.

**How it would show.** A script loses the answer to a rewind, sees its timestamp in `ebb rewinds`, and then writes. In a range that the rewind had not touched, on machines whose clocks were behind,
that write could be stamped before the rewind. The refusal to cancel a committed rewind told the same news just as early.

**Cause.** Only an answer with a single job waited until the timestamp was covered. The wait that was declared for a cancellation never ran, since a committed job is answered with an error.

**Fix.** Both now wait. The price is that a node without timekeepers may refuse the listing while a rewind has committed and is not yet done.
Showing that job as undecided would have kept the listing available, but another node may already have said that it committed.

**Test.** `TestNobodyIsToldOfARewindBeforeItIsCovered`.
