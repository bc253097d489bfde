# One sync for a write, and a thread that never returns

## The second sync

**Problem.** The log's end cannot vouch for itself, so each write was [copied into a second file](bugs/damaged-last-sync-passes-for-torn.md), and both were synced at once. That doubled the syncs, and took a second goroutine and thread for each.

| Where the copy goes | Outcome |
|---|---|
| In the other file, written out with `sync_file_range` before the segment's sync flushes the device | Not built. Nothing promises that, and on a copy-on-write file system it is false. |
| Just past the frames, where old builds would take it for leftovers | Not built. A file that is cut short loses both, and the next write destroys the copy that vouches for the last. |
| At a fixed place past the segment's end | Not built. It keeps the format, but a segment's last frame may be of any length. |
| **In two slots between the header and the frames** | Chosen. It is a new version of the segment, which costs nothing, since a folder that this build has opened is refused by the last release anyway. |

One `fdatasync` now covers both places. The slots grew from 32 to 128 KiB, so a saturated node's writes fit too. The `.newest` file keeps only its name, which shows a missing last segment.

Sharing a file brings two new faults, and each has a test and a planted fault.

- **One run of damage can now reach from a slot to the last frame.** The test that zeroes a file from every byte on would lose the newest write silently. Such a run has to cross the start of the frames, so the header is repeated there.
  My first guard was the first frame's own header, but that is overwritten once, and a torn write may be cut anywhere.
- **A recycled file has old notes, or a user's values, where the slots are.** So a note's checksum has the segment's salt.

The simulator then reported damage after ordinary power cuts, and I blamed that first guard. The cause was its disk, which made a hole from the first changed byte to a random later one. With two places in one sync, that destroyed synced bytes
which nothing had written. It now loses only bytes that were written.

## The monitor thread

**Problem.** With one sync left, `perf` gave the runtime's monitor thread 8% of a node's CPU and over a third of its sleeps. Go's profiler does not show that thread. It sleeps deeply while every processor is idle, and any ordinary
system call wakes it, as does the return from one that gave its processor away. It then looks every 20 µs until the process is idle again. A sync did that twice: at its first `pwrite`, and at the end of the `fdatasync`.

| Option | Outcome |
|---|---|
| Make the three calls within one hand-over of the processor | Not built. It saves the first wake-up of two. |
| Give the monitor a large timer slack | Not built. Setting another thread's takes a capability. |
| Keep a spare processor busy in a raw wait, so that the monitor backs off | Not built. A processor that is stuck in a read of the disk would then be taken back after 10 ms and not 20 µs. |
| io_uring | Not built, since containers often forbid it. |
| **A goroutine that gives its processor away once, and never returns to the runtime** | Chosen. |

That goroutine waits on an event counter, makes the calls that it is given, and answers on another, for which the caller waits as for a socket. It is a thread of the process, so its CPU is still counted. A write that fails is made again in the ordinary way,
where the ballast can find it room.

Two things nearly went wrong. Go looks at its poller only every 10 ms while all processors are busy, so a saturated node would have heard of its syncs late. Busy workers now look for an answer as they yield.
And under the race detector package `atomic` is an ordinary call, which may grow the stack, so the thread sets its one flag plainly.

At saturation it changes nothing: in four pairs of runs, puts cost 55 to 66 µs with it and 60 to 74 without.

## What each gains

Each commit ran beside its parent, as two clusters at once on the same six cores of a crowded machine, with the billing mix at 9,000 requests a second each. Cells are before and after, for an operation.

| Change | CPU, µs | Threads' sleeps | A put's p50, ms |
|---|---|---|---|
| One sync (`6deb9247`), three runs | 202 to 187; 189 to 163; 183 to 166 | 2.6 to 2.0; 2.9 to 2.0; 2.5 to 1.9 | 6.7 to 6.4; 6.9 to 6.7; 6.1 to 6.1 |
| The thread (`e81601eb`), one run | 170 to 140 | 2.3 to 1.5 | 11.4 to 10.9 |

The second row had two more runs, which gave no figure for the newer build. The machine was then so busy that the parent's p50 reached 259 ms, but I did not keep their errors.

## The finer rules, at `8fa4fda2`

A start drops a torn write at the log's end, and refuses a log that is damaged in what had been synced. To tell those cases apart, each segment begins with two slots. Before anything is acknowledged, one of them durably holds
either how far the log is synced, or a copy of the last write if that is under 128 KiB. One sync covers the write and its copy, and a start mends the log from the copy. A larger write waits for two syncs in a row.
A manifest that is damaged in what had been synced is refused too. So is data from before the log's beginning, if it is that of a range's only voter. Any other replica drops that log, and catches up from its peers.
