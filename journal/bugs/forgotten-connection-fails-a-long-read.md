# A connection that a firewall has forgotten fails a long read (open)

**Found by** an independent test of the clients.

**How it shows.** A firewall forgets a Python client's idle connections, while every node is up. A `get` is sent again after 6 s. A `get_many` or a scan spends its whole timeout on one try. TypeScript's listings have the same logic.

**Cause.** Those reads may rightly take long, so a try has no limit. The client's probe uses a new connection, and finds the node alive.

**Why it is open.** No fix has been built. `TCP_USER_TIMEOUT` would end a try whose request is never acknowledged, but Node.js has no such option. Starting every slow read again on a new connection would repeat seconds of work.

**Test.** None.
