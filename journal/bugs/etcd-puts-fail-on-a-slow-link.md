# Concurrent etcd puts failed on a slow but steady link

**Found by** an independent model's test of the fixes to the port.

**How it showed.** Of 400 puts of 20 KiB at once over 3 Mbit/s, up to 211 got `no leader`.

**Cause.** A call was interrupted after 10 s without a piece of its own request. gRPC takes turns among the calls, so behind 4 MB a turn came later than that.

**Fix.** That rule applies only while memory for requests is short. A connection that falls silent still loses its calls after 2 s.
Counting any call's pieces as progress would have let a caller hold all the memory for ever, by making small calls beside it.

**Test.** `TestARequestWaitsForItsTurnUnlessMemoryIsShort`.
