# An old command lifted the guard of counters

**Found by** an independent attempt to break the fix for counters.

**How it showed.** A script of 0.4.0 ran `ebb settings --always-leave outbox/` against new nodes. A repair then lowered a counter with only a warning.

**Cause.** Any added prefix was taken for the statement that all counters are named, which that script's author had never made.

**Fix.** The request has a field for that, which only this release's client sends. It costs that command one more call.

**Test.** `TestOldCommandDoesNotNameTheCounters`.
