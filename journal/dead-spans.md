# Deleted keys

**Problem.** A deleted key stays on disk for the whole window, and a scan stepped over each. A queue's first 100 items took 4 to 7 s after 14 million deletes. A span delete counted those
steps against its limit, so an expiry job failed for good after 490,000. Trimming a queue from its start was quadratic.

## Options

| Option | Why not, or why |
|---|---|
| Keep history apart from current values | A prototype on the engine still took 1.3 s, since it steps over Pebble's own tombstones, and it more than doubled the cost of a write. |
| A block property for "has a live key" | Pebble hides values from block properties. And a skipped deletion would uncover the put beneath it in another level. |
| Pebble's range keys, with masking | Only a span delete knows its span. A queue's consumers delete key by key. |
| Spans learned by scans, in a replica's memory | 101 µs in the prototype, against 59 with no deletes. But a restart, a new leader and each follower repeat the slow scan. |
| Spans in the engine, stored, and found by every replica | Chosen. |

Only the last was built here.

## What a dead span says

It says that each key's newest *stored* version is a deletion, and that none is later than a time. We first meant "no key is live". Speaking only of what is stored removed most of the cases:

- **Splits** need nothing, since a span names no range.
- **Rewinds** need not clear anything. A reader looks inside a span if an unsettled marker over it has an earlier T. Settling writes versions, and those split it like any other.
- **No write can be missed,** because the spans are cut where a batch commits, from the batch's own bytes. Only a snapshot's tables go round that.
- **Diffs, span conditions and collection** can skip a span too, if it is older than their window.

A walk leaves the spans out of its iterator's bounds. Seeking past a span on meeting its first key would not do: once it has been collected there is no key to meet, and Pebble would step over ten million tombstones inside one call.

A walk learns from an old state of the engine. Each batch adds its keys to a list that only open readers keep alive, and those keys are taken out of what the walk has found. That and the lookup cost a write about 0.3 µs, which
is within the noise of `BenchmarkPlainMix` (9.1 and 9.2 µs with; 8.6 and 9.1 without).

## Three cliffs, found on paper

- **One span for a whole queue** has the time of the last deletion. A read as of a millisecond ago, which is what a scan across ranges is, could then skip nothing. So spans merge only if their times are closer to
  each other than to now. A queue has a few dozen, and a reader that is s behind steps over at most the deletions of the last 2s.
- **Puts into a span** leave crumbs, and each costs a seek. Halving the count at each split drops the large remainder after twenty puts, and keeping it drops nothing. The count is divided by where the key lies between the ends,
  read as a number in the base that the keys' bytes suggest. In base 256, decimal keys were misjudged by a factor of 25 for each digit.
- **Sampling deletions** to find spans in the background fails when a range is emptied in random order: by our arithmetic the samples find 2% of it. Instead each deletion pays for passing two live keys, and dead ones are free.

The spans take at most a 64th of the engine's memory. The one with fewest keys goes first, and a later one counts for more.

## Measured

`go run -C bench . -systems ebb deleted`, on three nodes of two cores.

| After 10 million deletes, on a busy machine | Before (one run) | After (three) |
|---|---|---|
| The first 100 items | 5,096 ms | 3.5 to 5.6 ms |
| That, against a queue with no deletes behind as many empty ranges | | 0.8 to 1.1 |
| The same after a crash of all nodes | 4,244 ms | 0.9 to 1.4 |
| In reverse and in one range, after a million | 748 ms; 407 times | 0.5 to 0.7 ms; 1.0 to 1.05 |
| A span delete of the next 10,000 | Refused | 34 to 79 ms |

The very first read after the crash twice took 300 to 550 ms. We did not separate an election from a lost survey, whose backlog was then only in memory. A replica now records that it has one.

Ranges never merge, so the head lay behind one to three empty ones. With two, a read took 4.3 times as long as that of a fresh queue in one range.

## How we know

`TestDeadSpansChangeNoAnswer` walks with and without the spans, through readers that are often stale, and checks every span against the stored keys after each write, rewind, collection, snapshot and crash. The simulator and the
queries' property tests keep spans of a single key. Nine planted faults are caught, four of them by random seeds within five.

## Left open

- Under an unsettled rewind to before its deletions, a queue's reader steps over them again.
- A replica may take a while to survey a queue that shares its range with many live keys and other deletions. The first reader after a change of leader then steps over the rest, once.
- The planner of a filtered rewind is still quadratic in overlapping span deletes that are themselves chosen ([the repair at its limits](repair-at-its-limits.md#left-open)), and their records still do not count towards a range's size.
  A snapshot's receiver no longer holds them in memory.

## The finer rules, at `8fa4fda2`

A node remembers **dead spans**, in which every key's newest version is a deletion, and scans and span deletes skip them. Scans find them, and so does each replica after every 3,750 deletions.
A write inside a dead span splits it. A span is not skipped by a read, or an unsettled rewind, that goes back to before its last deletion. Spans of 256 keys or more survive a restart.
