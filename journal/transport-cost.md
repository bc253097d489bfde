# What a request costs to carry

**Superseded** by [frames](frames.md).

## The problem

Operations per server core is the figure that Ebb is judged by, and a cached read should cost the store about a
microsecond. Whatever the transport spends on it is most of the total. Early probes had put a unary gRPC call at
18 µs of server CPU and a request in a batched stream at 1.6 µs, so small requests share one stream.

## What was built

- A request is encoded inside `Send`, straight into the next batch. Its id is appended after its own fields, where
  protobuf lets it override them, so the request is neither changed nor kept, and a retry can reuse it.
- One goroutine for the whole pool times calls out, and runs only while some wait.
- Flow-control windows are fixed, which turns off gRPC's bandwidth pings.
- Writers yield once before they drain their queue, but only when other calls are outstanding. A lone caller never waits.

`go test ./internal/transport -run xxx -bench Pipe` runs the server in a second process with two threads, answering
from a loop of its own as a node does. On a shared 32-core VM with a load average of 12, before the change in the
next section:

| Callers, connections | Server µs a get | Client µs |
|---|---|---|
| 1, 1 | 223-238 | 229-245 |
| 16, 1 | 24-25 | 28-29 |
| 64, 64 | 30-33 | 47-51 |
| 256, 4 | 3.2 | 6.0-6.1 |
| 1,024, 4 | 2.1-2.3 | 4.8-5.1 |

An idle connection takes 171 KiB, both ends together.

## The surprise: one caller

We expected about 30 µs at one request a time and got over 200. With both processes pinned to one core it was 29 µs.
So the work is cheap, and waking a thread on another virtual CPU is what costs. `perf` showed 31% of the time in
futex calls, and 18% in a thread that does nothing for us: Go's monitor. Any ordinary system call in an idle process
wakes it, and it then sleeps and wakes every 20 µs until the process is idle again.

Socket reads and writes cannot block, so they have no need of it. On Linux a node now makes them as raw system calls.
The machine's load moved the absolute figures between runs, so the unchanged client is the yardstick:

| Three alternating runs | Server µs | Server ÷ client |
|---|---|---|
| 1 caller, ordinary calls | 117, 119, 166 | 1.01, 1.00, 1.01 |
| 1 caller, raw calls | 97, 82, 105 | 0.70, 0.69, 0.72 |
| 16 callers, ordinary | 14.1, 10.9, 13.3 | 1.03, 1.03, 1.01 |
| 16 callers, raw | 8.4, 10.3, 8.6 | 0.77, 0.71, 0.75 |

Clients keep the ordinary calls. The monitor also preempts goroutines. A node's timers wake it at least ten times a
second, but someone else's program may have none.

## What did not work: pacing batches

Under the plain mix at 80,000 operations a second, socket reads and writes alone were 13% of a node's profile. We
guessed that fewer, larger batches would pay. With eight or more calls waiting, the client held its next batch until
some answer came or 500 µs passed.

| Three alternating runs, load average about 30 | Operations per server-CPU-second |
|---|---|
| Unpaced | 18,689, 16,762, 20,395 |
| Paced | 17,921, 16,659, 19,198 |

It gained nothing, and was taken out.

## What is left

A request crosses four goroutines in the transport: gRPC's reader, ours, our writer and gRPC's. Each hand-over may
wake a thread. Plain TCP framing would halve them. It was not tried.
