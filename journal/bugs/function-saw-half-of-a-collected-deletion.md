# A transaction function saw half of a deletion that had been collected

**Found by** an independent attempt to break [the fix to scans](function-relied-on-a-scan-from-too-late.md). It put each of 15 kinds of change between two reads of a function.

**How it showed.** With a retention of 2 s, a Python function read one key, and paused. A transaction deleted that key and a second one. Four seconds later the function read the second as absent, and returned one of each.
A function that writes was stopped by its commit's conditions, but had seen the same. The run had to outlast the retention, so with the default it would take a day. No release had these functions.

**Cause.** A later read is checked against the earlier ones only if it finds a version that is newer than they are. A deletion that has been collected has the time 0, as a key that was never written has, and so passed for an old one.

| Option | Verdict |
|---|---|
| Check a time of 0 only if the run has lasted a while | It is nearly free, but the retention has no lower limit, and can be cut at any moment. |
| Read as of the first read's time | It needs the `history` right, which services lack. |
| **Check every time of 0** | Chosen. Each later read that finds a key which was never written costs one more round trip. The first read costs nothing more. |

Drafts read as of one time, and are refused once that is too old. Go's `Update` confirms all that it read.

**Tests.** "A function never sees half of a deletion that has been collected", in Python and in TypeScript.
