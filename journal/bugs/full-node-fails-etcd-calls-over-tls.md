# With TLS, a full node failed the calls of etcd clients that listed other nodes

**Found by** an independent model's test of [the bound on etcd's clients](idle-etcd-clients-pass-memory.md), which brought it within reach.

**How it showed.** One of three nodes had its 2,048 clients. A further client listed all three, and about half of its puts failed, for as long as it ran. Without TLS none did.

**Cause.** With TLS a client logs in by its first call, and only then was it refused. gRPC had been greeted, so it took the node for a good one, lost that call, dialled again and was greeted again.

**Fix.** A node with no seat for an etcd client hangs up before the greeting, so the client backs off and uses the others. As the last seat goes, it also hangs up on those that it has greeted and that have yet to log in.

**A first call that was on its way** as the last seat went still failed. Such a client now gets a GOAWAY that names no stream, so gRPC sends the call elsewhere. That is true, since its seat has gone before it logged in.
gRPC's server sends none such, so the connection puts it between gRPC's frames. Writing one only to parked connections was tried first, and missed most. Seating every greeted client would pass the bound on memory by half.

**Cost.** Those connections stay open for one more second.

**Tests.** `TestFullNodeKeepsNoEtcdClientWaiting`, `TestFirstEtcdCallGoesElsewhereAsTheLastSeatGoes`.
