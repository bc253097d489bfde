# The Python and TypeScript clients hung on a dead connection

**Found by** an independent test of the clients.

**How it showed.** A firewall forgot the open connections, and let new ones through. With a timeout of 5 s, puts and a feed had not ended after a minute.

**Cause.** A request waited for as long as `/healthz` answered on another connection, with any status. The deadline was checked only between tries.

**Fix.** Each try ends once it has been silent for its own timeout, or the rest of the call's, and a second more. The client then drops its idle connections to every node. A probe that gets a proxy's 5xx counts as failed.
A feed at first allows a third of the timeout. With all of it, one that fell silent before its first event failed instead of resuming.

TCP keepalive would not do. It waits while sent data is unacknowledged, and a proxy answers it.

**Cost.** A count, a preview or a rewind could take any time before. It now needs a timeout that covers it.

**Tests.** "connection dies" and "feed falls silent" in `test/clients`, which also run against the Go client.
