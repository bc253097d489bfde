# Once a node had gone unanswered, all of a client's calls queued for one lock

**Found by** CI, on a slow host. Four of the drill's tests timed out in their bad deploys, under the race detector.

**How it showed.** On crowded cores, a client served thousands of calls in its first 20 s, and then almost none for a minute. Over 3,400 of its goroutines were waiting for one mutex.

**Cause.** A try that times out puts its node on the router's list of detours. While that list had any entry, every try, to any node, took its lock three times. The search that would have cleared the entry needed the lock too, and stood in the same line. Release 0.4.0 has the same lock.

**Fix.** Calls read a published copy of each detour, and take the lock only to start a search that is due.

**What it gave.** `TestIncidentWithNodesKilled` had hung for over two minutes, and then passed in 43 s on the same cores. That is one run each, and the machine's other work varied.

**What is left.** Two of the ledger's tests still timed out there, with their goroutines waiting for other locks, most of them for the drill's own. Under the detector one drill needs over a third of a core for its 600 calls a second, and its profile is flat. With less it falls behind, and tries that then time out add to its work. So [CI no longer runs these tests beside work that fills the cores](clusters-under-the-race-detector-fail-on-crowded-cores.md).

**Cost.** Two small copies for each search.

**Test.** `TestCallsBesideADetourTakeNoLock`.
