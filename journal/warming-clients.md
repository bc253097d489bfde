# How long a client stays cold, and starting slowly

This changes the pace of [new clients](new-clients.md), and adds to [congestion](congestion.md).

**Problem.** On [300 nodes](three-hundred-nodes.md), new clients collapsed the cluster at the full load, and raised the p99 for 7 s at half of it. On one machine, the nodes spent about 1 ms on each call of the `crowd` scenario.

## A wrong guess: that millisecond is not the price of being cold

The scenario now counts in each second. With 15 nodes and 150 clients, a call cost the nodes 1,150 µs and 18.7 packets in the first second, and still 755 µs and 11.7 packets once every client was warm.
A node there serves only 200 calls a second, so every read has an echo to itself, and every write its own rounds and syncs. The 0.1 to 0.2 ms of other benchmarks needs thousands of calls a second.
In a profile of a crowd's first nine seconds, handshakes were 7% of the nodes' CPU, lookups 4% and passing on 2%, without their system calls.

So the full scenario keeps about 25 of 32 cores busy, cold or not. Its first two seconds are probably the endpoints' doing, since each of three makes 1,000 handshakes on one core.

## The floor, and the tail

A client of 300 nodes must make 300 handshakes, at about 1 ms for itself and 0.7 for the node, and fetch 80,000 routes, which 20 lookups could bring. For 1,000 clients that is under a second of one core at each node.
Anything more is waste. The test `warming_test.go` counts it for one client in virtual time. Here the client makes 1,220 calls a second, and a round trip takes 2 ms. It is warm once under 1% of its calls need a lookup or are passed on.

| | As it was | Now | The change that did it |
|---|---|---|---|
| Calls passed on | 2,488 | 1,193 | Every eighth call earns a greeting. Before, only calls that were passed on did, so the last nodes took longest. |
| Lookups | 1,738 | 142 | After 64 lookups in half a second, a miss fetches its whole hole in the directory. |
| Pairs of nodes that its calls pass between | 2,377 | 931 | That halving, and passing a call on within one of 16 groups of nodes. All clients use the same groups. |
| Warm after | 27 s | 2.1 s | Both of the first two |

At half that rate it takes 4.4 s, where it took 29. A client of 60 calls a second is about as it was.

## The backlog

`BenchmarkClientsRestart` gives 32 simulated nodes a fifth more packets than they need, and replaces all 48 clients. Its first form charged two packets for a call and eight for a handshake, and every design collapsed.
A real call's echoes and replication make it about as dear as a handshake, so it now charges six. Each row is one seed, and a call is slow after 100 ms.

| Design | The longest queue, ms | Slow calls |
|---|---|---|
| As it was | 627 | 97% in the twelfth second |
| The changes above, and calls wait for their connection while passing on is slow (`080e0bca`) | 515 | 74% |
| That, and a window for the calls that are passed on (`84ed06c2`) | 517 | 75% |
| In place of both, a window for all calls, which three late nodes turn into congestion | 86 | 2% in the ninth |
| **That window, never cut** (`d2266c5a`) | 142 | 7% in the sixth, and 2% in the eighth |
| The same, but a call stops counting after 100 ms and not 400 | 1,195 | 26% in the twelfth, and some failed |

I had taken passing on for the harm, and limited only that. The harm was the backlog, which went out all at once by whichever way was open. Greeting every needed node while there is a backlog gained about a second.

The slow start must not hold up a client whose first calls wait for a lock, or one that is far away. So it ends if prompt answers stop dead for 400 ms, and after 10 s at the latest, and no call waits there for more than half of its time.
It still costs something: the slowest first call of a busy client 150 ms away takes 2.5 s, against 1.7 without it.

## Endpoints

A client asked up to five endpoints which cluster they belong to, and needed two or three answers. It now asks the rest only after a failure or 100 ms. That was not measured alone.

## The crowd on a quiet machine

Its clients make only 20 calls a second, so little of this applies to them, and it shows. The first two builds ran in turn, and the last an hour later.

| Build | Failed calls | The slowest call, s | The p99 is normal after, s | The p99 after ten seconds, ms |
|---|---|---|---|---|
| As it was, six crowds | 120 in one | 1.5 to 5.1 | 2.5 to 9.5 | 27 to 169 |
| `080e0bca`, six | None | 1.5 to 2.8 | 2 to 8.25 | 50 to 119 |
| `340c961c`, three | None | 1.4 to 1.8 | 2.25 to 6.25 | 48 to 121 |

So the thousands of failures that were seen before owed most to a starved host. The best p99 after ten seconds is now worse, probably because the clients are then still dialling twice as fast. They have finished by 15 s.
In a run of a minute the nodes spent 735 µs on a call over all, and 762 in the last quarter. They use whatever cores there are, and make larger batches when short of them.

## What still fails

Three nodes and their clients shared eight busy cores. With 4,000 new clients, 255 calls failed and all was well after 7.5 s. With 9,000 it never was: the nodes have seats for 2,048 strangers, and drop the oldest after a second.
The clients then spent their cores on key shares for 7,000 connections a second, and on asking again. Letting a client's handshakes that were under way go before its new ones changed nothing, and was dropped without a commit.
Each process held 900 clients, so real clients may fare better. That has not been shown. [A limit on dials](bugs/a-crowd-of-clients-was-never-seated.md) has since ended this.
