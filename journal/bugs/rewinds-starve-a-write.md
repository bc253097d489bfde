# Rewinds back to back starved writes

**Found by** an independent model's test of limits under load.

**How it showed.** With twelve callers rewinding the same keys, writes there timed out. It is a race: a later run of the same load lost none of 17,525.

**Cause.** A try that was sent before a rewind of its keys is refused. If rewinds come faster than a try travels and waits, every try is.

**Fix.** When a leader refuses a write that has been tried for a second, it arms no rewind of those keys for the next second. Only tries from before a rewind earn that, so writes cannot starve rewinds in turn.

**Test.** `TestRewindsBackToBackDoNotStarveAWrite`.
