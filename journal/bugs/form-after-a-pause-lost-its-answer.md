# A form on a connection from before a pause could lose its answer

**Found by** repeating new tests on a crowded machine.

**How it showed.** `TestConsoleTakesAFormOnAConnectionFromBeforeAPause` failed in 3 runs of 32: the connection ended in place of the redirect. Nothing was changed.

**Cause.** Asking for a request's date has its connection closed when its epoch ends. That epoch had ended long before, so the close began at once, and raced with the answer.

**Fix.** A form reads its date without that, and a refusal closes the connection by its header. Delaying the close by a second would have left a window to outrun. It costs nothing.

**Tests.** `TestFormOnAConnectionFromBeforeAStallCanBeAnswered`, and the test above, whose checks are unchanged.
