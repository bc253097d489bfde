# Dating an HTTP write that carries no date

**Problem.** A `curl` write [landed on a repair](bugs/http-write-lands-after-repair.md) 25 s after its caller had gone. The node needed a moment at which the caller was surely still there, and HTTP/1 has no ping.

The last option was kept, and the redirect was [built and dropped](bugs/http-write-lands-after-repair.md#what-remains). The others were ruled out by reasoning.

| Option | Verdict |
|---|---|
| Require `Ebb-Sent` | Complete, even behind a proxy. But it breaks every plain caller, and no single `curl` could write. |
| Redirect to a URL with a date | Also complete. But `curl` without `-L` exits with 0 and writes nothing, which turns a rare late write into a common lost one. |
| An interim response | Clients differ in which they accept. Python's `http.client` skips only 100, and `fetch` in Node.js 20 failed on a 100 that it had not asked for. |
| A TCP keepalive probe | A socket that has been closed still acknowledges one. |
| **Send the answer's first byte early, and wait until it is acknowledged** | Every response begins with `HTTP/1.`, so no client sees a difference. A closed socket answers data with a reset. |

Any acknowledged bytes will do, so a connection that has had an answer within 5 s needs no probe. A write that a range refuses for its date, as after a rewind or a change of leader, gets another.

**Cost.** The first undated write on a connection waits one more round trip, and perhaps for the caller's delayed acknowledgement. On loopback without TLS, the median of 30 `curl` writes was 3.5 ms, against 3.4 ms with a date. It was not measured with TLS.
A request has seven probes. A write that needs more is not applied, and times out. A batch goes on with spaces: at first it had no probe once its answer had begun, which [failed its puts at a failover](bugs/undated-batch-fails-at-failover.md). The calls for macOS have been compiled, but not run.
