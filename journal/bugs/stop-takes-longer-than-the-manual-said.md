# A stop took longer than the changelog said

**Found by** an independent model's test of the port.

**How it showed.** Beside 14 etcd clients that had stopped reading, a node took 18 s to stop. The changelog said to allow 15. It repeats, at 18.4 s.

**Cause.** The changelog gave one of three waits. Handing over leaderships may take 10 s, etcd's calls have 15, and the answers of those that are then interrupted have 3.
Each is needed: a supervisor that kills the node at 15 s cuts off the answers that [the wait](sigterm-cuts-off-etcd-calls.md) is for.

**Fix.** The changelog and the manual say to allow 30 s. The code is unchanged, and the shipped unit already allowed 60.

**Test.** `TestStalledClientsHoldAStopUpForUnderHalfAMinute`, in `test/etcd`.
