# A connection that a firewall had forgotten failed a long read

**Found by** an independent test of the clients.

**How it showed.** A firewall forgets a Python client's idle connections, while every node is up. A `get` is sent again after 6 s. A `get_many` or a scan spends its whole timeout on one try. TypeScript's listings failed in the same way.

**Cause.** Those reads may rightly take long, so a try has no limit. The client's probe uses a new connection, and finds the node alive.

**Fix.** In both clients, a try that leaves no time for another takes a connection only if that has worked within the last second. Otherwise it opens a new one.
That covers rewinds too, and every call of a client whose timeout is 6 s or less.

| Option | Against it |
|---|---|
| `TCP_USER_TIMEOUT` | Node.js lacks it, and a proxy acknowledges what it cannot pass on. |
| Start a slow read again, or send a second copy beside it | It repeats seconds of work, most of all when the cluster is overloaded. |
| Probe on the same connection first | A dead one costs 2 s, and Node.js's agent does not promise the next request the same one. |
| A new connection for every such try | A handshake for each page of a scan. |

**Cost.** A handshake for such a try after a second's pause. A call can still time out if its connection is lost while it runs, or in the second before.

**Test.** "idle connection dies" in `test/clients`. Without the fix it fails in Python and TypeScript, and passes in Go.
