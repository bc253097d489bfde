# A node that carries only small messages

## The problem

In the black-box test one node has a wrong MTU: each of its connections to other nodes opens, and stalls at its first piece over 1,400 bytes. Clients reach it well.
The transport replaced each stalled connection, the heartbeats passed again, and so the node kept leading about 20 ranges that no other node could use.
Two runs of three made no progress in 30 s, and status named nobody. The same fault on one link stopped nothing, thanks to [relays](cut-links.md).

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | Why not, or why |
|---|---|
| Stand aside when connections to most neighbours keep dying | They also die when the neighbours are starved of CPU, so overload would cause elections. A node that plays dead sends nothing large, and could not learn that it is mended. |
| Pad heartbeats, or the greeting of each connection | It is the simplest, and makes a narrow link a cut one. But a wrong MTU on the whole network would then leave no range a leader, where small writes had gone on. |
| Each leader hands over when its appends stall | The handover travels on the stalled connection and needs a follower that has caught up. The node could be elected again. |
| Lower the segment size | It hides one cause, and does nothing for a proxy or a tunnel. |
| **Test links with an empty and a padded message, and play dead as for a [hung disk](bad-disks.md#hung-and-failing)** | Chosen (`store/links.go`). The size of the message is the only thing that differs, and the tests go on while the node stands aside. |

## The rule

Every 2 s a node sends 10 KiB to one neighbour and back, never through a relay. That is more than a jumbo frame. If it is lost, the node tests all its links.

| Demand | How it is met |
|---|---|
| Safety does not depend on it | Standing aside only drops packets and refuses requests. |
| Overload causes no elections | A failure counts only if an empty message has just passed, and a busy node's refusal does not count. It takes four in a row, and one pass clears them. |
| A bad node pushes out no neighbour | Most links must be narrow, and at least two. A healthy node has one. |
| A range of bad nodes keeps a leader | A node stays while one of its ranges has live voters, none of which has shown that it is sound. It then reports the trouble in status. |

A node that stands aside makes no reports, so status calls it down and its replicas are rebuilt. Its log gives the cause.

## What went wrong on the way

- **Testing in rounds.** Each round waited for its slowest link, and the verdict took about 8 s on a busy machine. Rewinds piled up meanwhile, and one run of three missed its 30 s,
  though the node had stood aside. That machine had a load of 200 on 32 cores, and healthy nodes were timing out too. Each link now goes at its own pace.
- **Taking a neighbour for sound because it did not suspect itself.** When every link narrowed at once, the first node to notice stood aside, in over a third of 40 seeds.
  Now a neighbour must also have passed a test of its own since the failures began, which it shows by a count.
- **Two messages a second.** That broke the bound on an idle node's requests in `TestLargeInit`. The routine test is now one message in 2 s.

## Measured

`go run ./test/blackbox --duration 1s --round 1s --rate 1500 --seed N`, on a machine with a load of about 80, so the times are rough. Each is the time to use every range, scan and rewind, counted from 2 s into the fault.

| Seed | Never standing aside | Standing aside |
|---|---|---|
| 15 | 7.5 s | 7.3 s and 4.2 s |
| 23 | No progress in 30 s | 5.8 s and 7.0 s |
| 31 | 8.7 s | 6.9 s |

So the black-box event catches the old behaviour only in some runs: the node may lose its ranges by chance. `TestAWrongMTUIsNoWorseThanADeadNode` does not depend on that.
No node stood aside in a run of 30 s at a rate of 6,000 with ten other faults. The simulator loses single messages over a size, and does not stall the connection behind them.

## What is left

- The verdict takes several seconds, where a dead node is replaced in one.
- A node with half of its links narrow, or fewer, stays. So does one in a cluster of two, or of three with one dead. Status does not name it.
- A node stands aside from all its ranges or none. One range with no sound voter keeps it in all the others.
- A node that restarts unmended serves until it has reached the verdict again.
- No real network with a wrong MTU was tried, only a proxy that acts like one.

## With TLS

In `go run ./test/blackbox --secure --nodes 7 --seed 945268560`, round 8, a node with a wrong MTU never stood aside, and seven ranges made no progress in 30 s.
A TLS handshake is itself too large for the link: Go's first message is about 1,500 bytes, most of it a post-quantum key. So no connection could be replaced, the empty test failed too,
and the link counted as dead, while one surviving connection kept the leases.

| Option | Why not, or why |
|---|---|
| Count a link as narrow when heartbeats pass and no connection opens | A full port or a starved neighbour looks the same. A node that stands aside has no heartbeats, so it would come back unmended. It could not learn whether its neighbour is sound. |
| Pad the surviving connection when a handshake stalls, so that it stalls too | Overload cannot fool it, and it is the least code. But a wrong MTU on the whole network would leave no range a leader, and nothing would name the cause. |
| A smaller handshake | It gives up the post-quantum key, and works only with small certificates. |
| **The handshake in lockstep** | Chosen (`transport/lockstep.go`). When a node's handshake has taken 300 ms, it starts a second in pieces of 480 bytes, each acknowledged before the next. |

The link is then exactly what it is without TLS, so the rule above and its simulator tests apply unchanged. There is no new verdict for overload to cause: a needless second handshake costs some ten round trips, and loses the race.
Writing small pieces without waiting would not do, since TCP and proxies join them. `TestANarrowLinkIsNotADeadOneWithTLS` has a link of 536 bytes. Before the change its small request failed for all of its 10 s.
With `--secure --nodes 7 --duration 1s --round 1s --rate 1500`, seeds 7 and 15 served in 6.1 and 6.8 s, where six such trials had taken 10 to 16.
