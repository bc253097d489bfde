# Events that the black-box test lacked

**Problem.** The released build passed an hour of the black-box test, and could still lose an acknowledged write. The checker was sound, but its world
had no reused address, no bad disk and no late request. Nor did it demand progress while a fault lasted: every fault ended within about 5 s, and only then had the cluster to serve.

## Demanding progress

| Option | Drawback |
|---|---|
| A floor on the calls answered during each fault | It depends on the machine's load, and overlapping faults may rightly stop a range. |
| Work out which ranges keep a majority, and demand those | The test would need the store's own view of its members. |
| One fault alone, which leaves every range a majority and lasts until all have served | It adds about 10 s to a round. |

We chose the last. Every group of keys must take a scan and a transaction, and all of them together a scan and a rewind, within 30 s. On a crowded machine that took 2 to 9 s.

The operator knows only which processes it has stopped, and asks the others who they are. A node that no process answers for is gone, and only beside those does it give trust. It never trusts a restored folder.

## Late and repeated requests

Holding a connection cannot make a request minutes late, since the node closes it first. So the proxy tapes a new connection from its first byte, passes one second of it, swallows 300 ms more, and plays
the whole tape on another connection up to two minutes later. The first part is a duplicate, and the rest a late first delivery. With TLS a tape is refused at the handshake. etcd's clients are spared, since that protocol cannot tell a copy from a new request.

## Against the released build

The new faults were built against `1aed2cf`'s client, without the operator, and each run once for one round.

| Event | `1aed2cf` |
|---|---|
| One cut link | No transaction across it in 30 s |
| A clean restart beside a dead node | Ranges stopped for the 30 s |
| An old disk, with the witness's address reused | 53 violations, 42 of them wrong reads |
| Two nodes boot without their volumes | A range had one replica of three after 60 s |
| Requests replayed | Writes applied twice |
| Reads 200 ms in the future | Timestamps 124 ms after their answers |
| One full disk | Writes refused for the 30 s |
| One hung disk; one on which every call fails | Passed. The released build stalls on one bad sector in a compaction, which this does not imitate. |

Seven of the faults in `test/planted` were built into nodes, and each was caught within two rounds: a rewind that decides key by key, an add that builds on what is beneath it,
a span delete that spares absent keys, a rule that holds only before the fence, an add that sees the wrong write in flight, a freeze that returns too soon, and a change to a user that writes back what it read.

## What they found in the new code

| Fault | Cause |
|---|---|
| After a quick restart of one node, commits were stamped up to 360 ms after their answers. | Its neighbours ended their promises early, and so moved their clocks to the promised bound. |
| A released pin was listed for 2.4 s more. | A node cut off from the meta range answered from its own copy, and did not say so. |
| Clients were told "disk full" while two replicas had room. | That was before a full leader handed over. |

The [model](eager-model.md) has the findings about rewinds.

## What else operators and clouds do

| Event | Where it is |
|---|---|
| A rolling restart; a grace period that runs out; a crash loop; a CPU limit; a flapping link; a connection that a firewall forgets | Added. None found a fault. |
| A supervisor starts a second process on a folder; a clone runs beside its original; a script runs `init` at a node that booted empty | Added. None found a fault. |
| A name that resolves elsewhere | Not added. It is an address that is swapped, but for the resolver's cache. |
| A path that drops only large packets | On one link it stopped nothing. On all of one node's links, two runs of three made no progress in 30 s: its heartbeats passed, so it kept leading about 20 ranges that no other node could use. Such a node now [stands aside](wrong-mtu.md). |
| A file system that turns read-only; a log file that blocks; running out of descriptors or memory | Not added |
| A certificate that expires or is replaced; nodes of two releases | Not added |
| A drive that lies about its cache, on several machines | Outside the promises |

The test was wrong twice. A trial gave up on its rewind after 5 s and started another, so on a crowded machine wide rewinds queued for minutes; it now waits for the one. And it took the meta range's pulse by asking for a rewind that does not exist, which now waits up to 2 s for starts that are under way. The pulse had gaps, so in some
runs no expired read was judged, and `TestExpiredReadsAreJudged` said so. It now reads the policy.

Processes on one machine share a wall clock. To try `--endpoints` under steps, we built nodes that add an offset from a file, and for 5 minutes stepped one to five of them by 5 s to a day, amid kills of all. It passed.

## The released build's results

They were at `03e20a8`, on one 32-core machine, before the events above existed.

| Run | Result |
|---|---|
| Seeds 1 to 100,000 | None failed, with 687,399 faults and 685,035 rewinds. The run before had [three failures](bugs-found-by-simulation.md#fresh-seeds-and-a-new-kind) in 70,000. |
| Planted faults | 62 of 62 caught |
| The black-box test, 16 minutes each of four forms | No violation in 1,017,250 operations, 991 faults and 4,535 rewinds. An earlier run had found [a slow request called malformed](black-box-test.md#a-slow-request-was-called-malformed). |
| Five machines, 5 minutes, at `8902ca4` | No violation |
| `TestOverload` | Five passes of five on a quiet machine, at 85% to 95% of the best burst; three of five on a crowded one |
