# Background work on a node of two cores

**Problem.** Through the incident, p99 was 12.8 times the calm's, against a target of 1.5. We had put that down to a lack of CPU. Profiles said otherwise: during the
bad deploy a node used 0.9 to 1.4 of its two cores, and at 150,000 plain operations a second about 1.1. Requests were waiting for Go's scheduler.

Figures are from execution traces of one node (`/debug/pprof/trace`, read with `golang.org/x/exp/trace`) and from a shortened incident, with a million damaged invoices. Even the quiet
machine shared its host, and identical runs differed by half. Single runs are marked as such.

## A busy goroutine keeps the network waiting

Go preempts a goroutine after 10 ms, and polls the network only when a processor has nothing to run. A compaction and a page together took both processors. While settling, the goroutines
that read and write the clients' connection were runnable but not running for 22 to 45 ms at the 99th percentile, against 0.3 to 0.7 ms in the calm.

| Option | Outcome |
|---|---|
| `runtime.Gosched` between small steps | The scheduler returns to the same goroutine before it polls. In `sched`'s test, input got in during 2 of 200 calls. |
| A short sleep between steps | Not built. An idle Go process rounds it up to a millisecond, so steps of 0.25 ms would get a fifth of a free core. |
| Locked threads at a low priority | Not built. Such a thread holds the block cache's locks and must be reached by every stop of the world, and any other process on the machine can starve it. An unprivileged one can never get its priority back. |
| Four processors on two cores | Incident p99 48 ms against 76 (one run each, busy machine). The kernel's slices are still milliseconds. |
| **Yield through the poller** | Below. |

The poller is the last place where the scheduler looks, so waiting on it is the lowest priority that Go has. `sched.Runtime.Yield` writes a byte to a pipe and waits to be told that it can be read.
Passes over keys call it every 512 steps. Flushes and compactions have no hook, but they do write tables through our file system with no lock held, so that yields every 128 KiB.
A table's writer stops yielding if it is not four times ahead of the commits, or if the engine nears the point of refusing writes. Otherwise a saturated node would starve the work that gives it room.

| p99 in ms; plain mix at 40,000 a second, one run each | Calm | Deploy | As-of read | Settling | Incident | Read took |
|---|---|---|---|---|---|---|
| Without yielding | 6.4 | 344 | 45 | 38 | 214 | 1.15 s |
| Yielding | 6.7 | 19 | 13 | 14 | 17 | 1.87 s |
| Yielding, with three processors | 7.0 | 24 | 21 | 17 | 21 | 1.19 s |

Those scans were still held to one core under traffic. That limit had no more purpose, and without it, and with cheaper rows (`scans.md`), the same read takes 0.3 to 0.8 s.

## Goroutines stranded behind a sync

Packets still waited 2 to 7 ms now and then, while the other processor compacted. They were in the queue of a processor whose goroutine was in `fdatasync` or `unlink`. Two things should have freed them.
An idle processor steals, but it polls first, and now always found the compaction there: the yield had made this worse. And the runtime's monitor takes a processor back from a system call once it has seen the
call twice, but it slows to a look every 10 ms unless the process goes idle. Some foreground goroutine was runnable while a processor sat in such a call for 10% of the calm, and 28 to 33% of the deploy.

Now the loop lets what it has woken go first (`Pass`), and the calls that wait for the disk give their processor away (`internal/storage/blocking`), which takes both shares to zero. That package uses two unexported
functions of the runtime, on the path that makes writes durable, so it had to beat the plain alternative: `Gosched` before each such call, which empties the queue but keeps the processor.

| p99 in ms, every run, taken in turn on a busy machine | Incident, plain mix at 30,000 | Plain mix at 70,000 |
|---|---|---|
| Yielding alone | 39, 35, 31 | 26, 20, 16 |
| `Pass`, and `Gosched` before the calls | 42, 35, 50 | 12, 26, 10 |
| **`Pass` and `blocking`** | 24, 29, 22 | 13, 10, 11 |

The other comparisons of the first and last rows do not all agree.

| | Yielding alone | `Pass` and `blocking` |
|---|---|---|
| Quiet machine, plain mix: peak ops/s | 105,000; 105,000 | 157,000; 157,000 |
| The same ladders: p99 at 135,000 | 38, 25 | 17, 11 |
| Quiet machine, incident under the billing mix at 30,000: p99, and the calm's | 33.5, 10.4; 15.7, 8.8 | 17.3, 9.1; 20.7, 10.0 |
| Its as-of read alone | 18, 21 | 34, 36 |
| Busy machine, earlier, with tracing on and the generator collecting more often: incident p99 | 39, 32, 74, 28, 37 | 46, 81, 61, 34, 37 |

The gap between the peaks is overstated, by the flaw in the ladder described below. So the gain is fairly clear for the plain mix and doubtful for the incident, whose as-of read got worse. Our guess is that the
processor which a sync held had also kept a core free for it, and that two scans now fill both. One processor more than the cores did about as well in single runs, but would be throttled under a CPU quota.
Removing the package takes one line in `server.Start`.

## The log's files

Shortening the log frees eight segments or more, and four were kept for reuse. The task that syncs deleted the others, at 10 to 35 ms each, with every write waiting. It now keeps twelve.

## The plain mix: the generator's tail

At 150,000 a second the nodes were half idle, and reads had the same tail as writes, which a slow disk or log would not give. A trace of the generator showed thousands of senders in the garbage collector's assists,
and then queueing for the client's locks. It collected several times a second, and p99 in most seconds was 25 to 55 ms; with `GOGC=800` it was 7 to 19 in most, and hundreds in a few.
The benchmark now runs its generator that way, for every system. **Part of the gain in the plain mix is therefore in the measuring, not in Ebb.** A real application at this rate has the same problem.

The step after an overloaded one also failed, in all eight ladders on the quiet machine, with a p99 of 40 ms even at 110,000. Elsewhere, `gctrace` showed a collection in that step. The benchmark now collects after a failed
step. The drill's own ladder does not, so it may understate its peak.

Spinning before parking on the client's two locks gave peaks of 105,000 and 149,000, against 157,000 twice, and was dropped. Holding a batch back until the last was answered showed nothing in three noisy runs.
At 200,000 a second the backlog grows while the nodes serve 46,000 to 78,000 operations a CPU-second, so we think that the one client process is the limit. On a node, the largest single cost is the memtable's skip list, at 12 to 22%.

## Yielding was not enough

With all of this, the shortened incident under the billing mix at 30,000 a second had a p99 of 1.9 and 2.1 times the calm's, and the full one 3.8. `giving-way.md` has what came next, which also
changed the steps and the limits given here.
