# Serving a request on the thread that read it

**Problem.** A service of many processes sends requests that share no packet. Such a read cost a node 168 µs of CPU, against 26 to 38 for a bare
echo server, and the plain mix 238. The profile put it on hand-offs: a read passed through four goroutines and a write through 21, and waking a thread
on another virtual CPU costs more than all the work. Confirming a read by echo had added two packets, each with hand-offs of its own.
[Gathering](gathering.md) is the other half of the answer.

Unless stated, figures are from three nodes of two cores on an idle virtual machine of 32, with a million keys and 256 independent clients at 12,000 a second.
Variants were switched inside one running cluster, for 2 s each. The unchanged build read 49 to 56 µs for a read and 106 to 113 for the mix, so a smaller difference means nothing.

## Which poller

A bare echo server, with 256 connections and 4,000 requests a second on two cores. Three runs in turn on a crowded machine, in µs a request:

| | Runs |
|---|---|
| A goroutine for each connection | 74, 79, 67 |
| The same, with calls that the runtime is not told of | 61, 53, 54 |
| gnet v2.9.7, one loop; two | 66, 49, 57; 69, 53, 62 |
| nbio v1.6.8 | 75, 59, 73 |
| Our own epoll, waiting in an ordinary call | 69, 52, 65 |
| The same, giving up the processor first | 73, 61, 68 |
| The same, in a raw call, on an extra processor | 44, 42, 52 |
| **Our own epoll set, for which a goroutine waits in Go's poller** | 44, 41, 55 |
| That, read only every 2 ms | 25, 33, 31 |

Both libraries wait in an ordinary call, which wakes the runtime's monitor thread each time, so they gained little over goroutines. Nor can either leave some sockets unread until a beat,
or run a turn between its reads and its writes, and both tie a connection to a thread.

I expected to need the raw wait, with `GOMAXPROCS` raised by one. It is no better. When Go's poller finds a single goroutine ready, it runs that one and wakes nobody. So
the plain way costs the same, and leaves the processors, the collector and `Yield` as they were.

## The loop is a role

`sched.Loop` runs turns one at a time, on no particular task. The poller's workers are all alike: each reads a little, runs the turn if nobody else is in it, and writes a little.
The task that syncs the log runs the turn that follows, if every worker is asleep. The simulator and macOS give the same turn a task of its own.

No connection belongs to a worker, so nothing has to be rebalanced. Each queue learns what its chores usually cost, and another worker is woken when over 150 µs of work waits for each that is awake.
Counting connections would not do, since five shared clients bring as much work as 500 lone ones. Anything from 50 to 400 µs measured the same.

A turn can still hang, in a stalled engine. A check every 50 ms then puts another worker on the sockets, so the node goes on refusing requests and answering status.
That check at first woke a worker whenever there was work, and so hid a lost wake-up at start. It now acts only on a turn that is stuck.

Overload moved too. It used to show as a long inbox, but now waits unread in the sockets, so nodes stopped telling clients that they were busy. `Loop.Backlog` reports it from there.

## What each part gains alone

| µs an operation | Read | Mix |
|---|---|---|
| Frames, with goroutines for the connections and the loop | 164 | 293 |
| The poller, with no gathering | 121 | 238 |
| The poller, gathering | 49 to 56 | 106 to 113 |
| That, but with an ordinary call at each read and write of a socket | 77 | |
| That, but asking the kernel for the time in an ordinary call | 74 | |
| That, but syncing without giving up the processor first | | 125 |
| That, but waking a worker after each sync | | 115 |
| That, but without writing packets before the engine's commit | 59 | 107 |

The first row had a fifth of the keys. The last trick gained nothing and is gone, with `Runtime.Pass`. Running the turn after a sync is within the noise for CPU, but takes the wake-ups from 1.51 an operation to 1.43.
The calls that go round the runtime are all in `base/kernel`.

Reading the time by a raw call was still 5% of a busy node, once every request was timed. Go's own clock is cheap but stops while the machine sleeps. A sleep moves the wall clock without it, so `sched` asks the kernel only when those two have parted.

## More cores

One node with one replica of everything, 1,024 callers on 2,048 clients, closed loop:

| | Operations a second | Time in turns |
|---|---|---|
| One node of 2 cores | 78,000 | 47% |
| One node of 8 cores | 129,000 | 96% |
| Four nodes of 2 cores | 225,000 | 48% |

So the reasoning in [one-loop](one-loop.md) holds for a small machine and not for a large one. A turn took 7.5 µs a request, most of it in cache misses, since other cores had decoded the request and would write its answer. Two things then left the loop.

- **Answers.** A turn collects them, and hands each 32 to any worker. A lone one still goes from the same thread.
- **The engine's commit.** Applied writes gather for 32 KiB or 20 ms, and another task commits them, unless a reader needs them first. Merely putting the commit off took the mix from 110 to 103 µs, since the memtable stays in the processor's cache.

Together they took a turn from 13.7 µs a request to 8 to 11 on a crowded machine. That suggests a little over twice the rate of two cores. It has not been measured on an idle one, and the target is three times. `go run -C bench . cores` measures it.
What is left on the loop is evaluating, proposing and applying. The next step would be to answer cached reads on the workers, from a cache and a table of locks that allow concurrent readers.

## Not built

- **Answering a ping without a turn.** On the thread that read it, all turns together are 3% of a read's cost. An echo also depends on the checks for reverts and clones, which would have had to exist twice.
- **Syncing through io_uring.** The monitor thread and the scheduler are still 14% of the mix, nearly all around syncs. But containers often forbid it, so there would be two ways to sync. Linux's older AIO would only move the cost to threads that are not counted.
- **Huge pages for the heap.** Collapsing the heap into them stalled the node for tens of milliseconds, and showed no gain in the seconds after.

## A planted fault that hid

"Keeping the lease through a transfer" was no longer caught once reads needed an echo. It had not become harmless. A handover ends no promise, so echoes go on confirming the old leader, and the scenario happened to cut those off too.
A second scenario loses only the range's own messages. Within the hour both missed the fault again, because a change to routing kept their writer with the old leader. They now ask that leader directly.

## Found by review

Collecting answers undid part of the care for a turn that hangs. The refusals of a node that stood aside joined that turn's answers, and waited until there were 32. They now go at once, and so does what the turn had collected.
