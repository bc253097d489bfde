# A node that stopped dropped the etcd calls that were on their way

**Found by** an independent model's test of the clients.

**How it showed.** With a round trip of 120 ms, 2 stops in 15 ended some puts with gRPC's own error, which is an unknown outcome.

**Cause.** The node took 50 ms without a new call to mean that every client had left.

**Fix.** It waits for gRPC's drain, which follows its GOAWAY with a ping and so knows when each client has heard. The counting of calls is gone.

**Cost.** A client that has vanished without closing its connection delays a stop by gRPC's 5 s.

**Test.** `TestAStoppingNodeAnswersACallThatIsOnItsWay`.
