# The cause of a listed write depends on the page (open)

**Found by** a test of listings at different page sizes.

**How it showed.** Two good puts followed a bad one, and both were discarded. On a page of its own, the second named the bad put as its cause, and not the put that it builds on.

**Cause.** A range is told only of the exceptions of the page's time, and of the one through which each was first found. It took any other write to stay.

**Fix.** A put that rests on a discarded write is discarded too, so the range now works that out for itself, and prefers such a put to an add that it may not have been told of.

**What stays open.** A transaction that has causes in several keys always shows the one through which it was found. Another shows only if its page has that exception.

| Way | Why not |
|---|---|
| Name every exception that has an edge to the page | The graph keeps no edge to a node that is an exception already. Keeping those would cost most in the largest repairs. |
| Name every earlier exception | A listing's cost would grow with the square of its length. |

**Tests.** `TestCauseOfAWriteIsThePutThatItBuildsOn`. `TestSecondCauseOfATransactionDependsOnThePage` is expected to fail.
