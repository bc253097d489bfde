# With TLS, a full node failed the calls of etcd clients that listed other nodes

**Found by** an independent model's test of [the bound on etcd's clients](idle-etcd-clients-pass-memory.md), which brought it within reach.

**How it showed.** One of three nodes had its 2,048 clients. A further client listed all three, and about half of its puts failed, for as long as it ran. Without TLS none did.

**Cause.** With TLS a client logs in by its first call, and only then was it refused. gRPC had been greeted, so it took the node for a good one, lost that call, dialled again and was greeted again.

**Fix.** A node with no seat for an etcd client hangs up before the greeting, so the client backs off and uses the others. As the last seat goes, it also hangs up on those that it has greeted and that have yet to log in.

**What is left.** A first call that is on its way as the last seat goes still fails, with nothing written. Seating every greeted client would pass the bound on memory by half.
A GOAWAY that names no stream would have gRPC send the call elsewhere, but its server sends none such for one connection. Writing one behind its back, and closing slowly enough for it to arrive, was not tried.

**Test.** `TestFullNodeKeepsNoEtcdClientWaiting`. `TestFirstEtcdCallFailsAsTheLastSeatGoes` is expected to fail.
