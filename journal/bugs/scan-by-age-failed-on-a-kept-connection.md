# An HTTP scan as of an age failed on a kept connection

**Found by** an independent test of the clients.

**How it showed.** `GET /v1/scan?as_of=-3s` worked once on a connection, and was then refused as being in the year 2319. The Python client keeps its connections, so it met that after a few calls.

**Cause.** From the second request on, the shortcut serves a scan. It built its call by hand, and left out the time at which the call began, from which an age is counted.

**Fix.** The handler and the shortcut begin a call with one function.

**Test.** A row of `TestShortcutGivesTheHandlersBytes`.
