# etcd's clients dialled a cut-off node without backing off

**Found by** an independent model's test of the clients. The parking of idle connections had brought it in.

**How it showed.** 900 clients made 1,700 TLS connections a second to a node that was cut off, and in one run of three two puts failed there.

**Cause.** A connection that was to be parked was hung up on in another goroutine, while this one sent HTTP/2's settings. gRPC's client takes those for a good connection, resets its backoff, and may send a call.

**Fix.** The node looks before it greets.

**Test.** `TestANodeThatIsCutOffGreetsNoEtcdClient`.
