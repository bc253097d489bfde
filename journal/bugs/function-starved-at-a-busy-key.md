# A transaction function starved at a busy key

**Found by** its authors, who had left the queue out.

**How it showed.** A Python or TypeScript function that took longer than the gap between two writes of a key that it read lost every run, and ended with `conflict`.

**Cause.** It only paused and ran again. HTTP had no way to join the queue that Go's `Update` uses.

**Fix.** A rerun reads all at one time, which ends a function that only reads. After two conflicts a function takes a turn. [The decision](../one-rule-for-transaction-functions.md#busy-keys) has the options, and what is left.

**Cost.** HTTP has one more operation, which gives turns from cluster version 7. Other writers of the keys wait during a turn.

**Tests.** "A slow function gets its turn" and "A function that only reads ends", in Python and in TypeScript, and `turns.txt` in `kv/replica`.
