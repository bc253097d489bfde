# A transaction function saw half of a transfer at its third read

**Found by** a second reading of [the last fix](function-saw-half-of-a-collected-deletion.md), which asked what the clients assume of timestamps.

**How it showed.** A Python function read a quiet key, and then two keys of another range, to which a writer kept adding together. On six sound nodes with one clock, it returned different numbers in 72 of 1,480 runs.
A function that writes was stopped by its commit's conditions, but had seen the same. No release had these functions.

**Cause.** The clients took the first read's time for the snapshot, and any version that was no newer for part of it. That assumes that later reads have later times.
But a get is made beneath a write that is still replicating. So the second get could be read milliseconds below the first, and miss a transfer which the third then showed, with a time that passed for old.
The first guess was that this needed skewed clocks. With skew, and a transfer that began only after the second read, it never showed in 1,879 tries.

This was the third wrong answer to come from guessing at which moments a read holds. Each fix had added a case.

| Option | Verdict |
|---|---|
| Read all as of the first read's time | It needs the `history` right, which services lack. Go's `Update` does not do so either: it knows its keys beforehand, and confirms them once. |
| Confirm every later read | The simplest, and it differs from the chosen way by one test. But a function of 10, 100 or 1,000 gets sent 64, 5,149 or 501,499 conditions, in place of 10, 100 or 1,000. On a busy machine it took about 4, 9 or 13 times as long. |
| Lower the snapshot's time to each later read's | One more case, and it would not show that the earlier reads hold there. |
| **Keep the span of time in which all the reads hold** | Chosen. A get holds from its newest version to its own time. A scan, or a key with no version, holds only at its own time. If nothing is left, all the reads are confirmed. |

That rests only on P3, and replaces the separate rules for first reads, scans and collected deletions. With it no run of 952 saw half, though 109 had a second read below the first.

**A scan too.** A function that only scans is never confirmed, and its scan was as of now, which is not linearizable. So a first scan now is.
This comes from the promises alone: in 31,000 such functions, none missed a write that a get had shown.

**Cost.** These are the mean round trips of 100 functions that read and then write, on four nodes.

| Reads | Round trips |
|---|---|
| A new claim key, alone or in one `get_many` with an account | 2 |
| The claim, then the account | 3.0 |
| The account, then the claim | 4, of which one confirms |

Only the last pays for the collected deletions. Nodes could spare it that by saying how far they have collected, but reading the claim first does so too.

**Tests.** "A function never sees half of a transfer from before its first read's time" and "A function that only scans is current", in Python and in TypeScript.
Each client also runs 1,000 random functions on a model, which reads beneath writes, collects deletions and lets scans lag. Both earlier versions of the Python client fail it.
