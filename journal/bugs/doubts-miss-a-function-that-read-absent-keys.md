# Doubts miss a function that read several absent keys (open)

**Found by** an independent test of transaction functions. The clients of release 0.6.0 fit about twice as many.

**How it shows.** A function paid only because a bad deploy had deleted a hold. It had also read seven absent keys of 39 bytes. After the rewind, `--doubtful` did not list it, and said only that one transaction had more conditions than could be checked. A function that writes, and reads 5,000 absent keys of 2,000 bytes, now gets `limit`.

**Cause.** An absent key [became an `unchanged` condition](../one-rule-for-transaction-functions.md#the-rule). That is a span, which holds the key twice, and a transaction keeps only 512 bytes of its conditions.

**Considered, and not built.** Going back to `absent` would let [a held commit land late](keyed-function-committed-after-it-raised.md). Nodes could store a span of one key as that key, which changes what they write.

**Test.** `test_known_bug_doubts_miss_a_function_that_read_absent_keys`, in Python, expects the bug.
