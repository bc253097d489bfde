# Too many keys with both text and adds refuse an undo (open)

**Found by** reading what [plans on disk](../plans-on-disk.md) had left in memory.

**How it shows.** An undo or a filtered rewind is refused for its plan's memory, and changes nothing. It takes some hundreds of thousands of such keys on a node of 256 MiB, by arithmetic.

**Cause.** A key's ledger stays in memory, at about 300 bytes, if an add in it could fail to replay, if its adds came folded, or if its chain is long. Solving changes those ledgers in place, and finds them by their keys.

**What was tried.** The other ledgers are filed on disk, since only reading their chain again changes them. To file these too, the marks, the fetched adds and the staged values must each become a table of their own. That was not built.

**Test.** `TestAnUndoOfTooManyKeysWithTextAndAddsIsRefused` is expected to fail.
